"""A token is for the tenant that has the name when it is issued, or else for the next one.

A tenant is deleted, and the cluster is restored from a backup. A token is issued for the vacant name,
and then its next tenant is created. The control stays in the first cluster.
"""

import time

from token_rig import CONTROL, finish, started


def test():
    with started(30900) as site:
        site.create("shop", 1)
        site.create("bank", 1)
        site.cli("tenant", "delete", "shop")
        site.backup("s3://tidewell/vault")
        if not CONTROL:
            site.adopt("s3://tidewell/vault")
        time.sleep(3)
        token = site.issue("shop")
        site.create("shop", 2)
        read = site.read("shop", token, 2)
    return read != "ok", f"a token that was issued while the name was vacant got {read}"


finish(test)
