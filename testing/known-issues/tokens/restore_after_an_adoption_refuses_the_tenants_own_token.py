"""In an adopted cluster, a deleted tenant that is restored from a backup refuses its own token.

No other tenant ever has the name. The control stays in the first cluster.
"""

from token_rig import CONTROL, finish, started


def test():
    with started(30300) as site:
        site.create("shop", 1)
        site.create("bank", 1)
        token = site.issue("shop")
        site.backup("s3://tidewell/january")
        site.cli("tenant", "delete", "shop")
        site.backup("s3://tidewell/february")
        if not CONTROL:
            site.adopt("s3://tidewell/february")
        site.cli("tenant", "restore", "shop", "--from", "s3://tidewell/january")
        read = site.read("shop", token, 1)
    return read != "ok", f"the restored tenant's own token got {read}"


finish(test)
