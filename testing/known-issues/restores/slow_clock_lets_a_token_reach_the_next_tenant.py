"""A token from a machine whose clock is right does not reach the next tenant of its name.

Only the server's clock is behind. Five times, a token is issued, and the name is reused at once. In the
control all clocks are right.
"""

import time

from token_rig import CONTROL, finish, started


def test():
    with started(30500, "--clock-jumps") as site:
        site.run.set_clock(site.run.servers[0], "+0" if CONTROL else "-10m")
        time.sleep(3)
        reached = 0
        for name in "abcde":
            site.create(name, 1)
            token = site.issue(name)
            site.cli("tenant", "delete", name)
            site.create(name, 2)
            reached += site.read(name, token, 2) == "ok"
    return reached > 0, f"{reached} of 5 tokens read the next tenant's page"


finish(test)
