"""A tenant that the adopted backup lacked is restored from a later one, and refuses its own token.

No other tenant ever has the name, and this one is never deleted. In the control both backups have it.
"""

from token_rig import CONTROL, finish, started


def test():
    with started(30300) as site:
        site.create("bank", 1)
        site.backup("s3://tidewell/january")
        site.create("shop", 1)
        token = site.issue("shop")
        if CONTROL:
            site.backup("s3://tidewell/january")
        site.backup("s3://tidewell/february")
        site.adopt("s3://tidewell/january")
        site.cli("tenant", "restore", "shop", "--from", "s3://tidewell/february")
        read = site.read("shop", token, 1)
    return read != "ok", f"the restored tenant's own token got {read}"


finish(test)
