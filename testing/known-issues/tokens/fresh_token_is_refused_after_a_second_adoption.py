"""After a cluster's second restore, a new tenant refuses the token that was just issued for it.

A token for a free name is for the next tenant. This one is issued after the adoption, for a name that
no cluster has used. The control restores the cluster only once.
"""

import time

from token_rig import CONTROL, finish, started


def test():
    with started(30300) as site:
        site.create("bank", 1)
        site.backup("s3://tidewell/january")
        site.adopt("s3://tidewell/january")
        if not CONTROL:
            stores = "--store", "s3://tidewell/january", "--to", "s3://tidewell/february"
            site.cli("backup", *stores, env=site.vault)
            site.adopt("s3://tidewell/february")
        time.sleep(3)
        token = site.issue("shop")
        time.sleep(3)
        site.create("shop", 1)
        read = site.read("shop", token, 1)
    return read != "ok", f"the new tenant's token got {read}"


finish(test)
