"""A token from a machine whose clock is right is for the tenant that has the name then.

A name is reused while only its server's clock is ahead. A token is issued directly after the creation,
and used later. In the control all clocks are right.
"""

import time

from token_rig import CONTROL, finish, started


def test():
    with started(30200, "--clock-jumps") as site:
        site.create("shop", 1)
        site.run.set_clock(site.run.servers[0], "+0" if CONTROL else "+10m")
        time.sleep(3)
        site.cli("tenant", "delete", "shop")
        site.create("shop", 2)
        token = site.issue("shop")
        time.sleep(3)
        read = site.read("shop", token, 2)
    return read != "ok", f"a token that was issued after the creation got {read}"


finish(test)
