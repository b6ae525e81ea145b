"""A tenant that is twice deleted and restored from one backup refuses its own token.

No other tenant ever has the name. The control deletes and restores it once.
"""

from token_rig import CONTROL, finish, started


def test():
    with started(30100) as site:
        site.create("shop", 1)
        token = site.issue("shop")
        site.backup("s3://tidewell/copy")
        for _ in range(1 if CONTROL else 2):
            assert site.read("shop", token, 1) == "ok"
            site.cli("tenant", "delete", "shop")
            site.cli("tenant", "restore", "shop", "--from", "s3://tidewell/copy")
        read = site.read("shop", token, 1)
    return read != "ok", f"the restored tenant's own token got {read}"


finish(test)
