"""Each repetition of a drop stores its zeros again, and a full tenant takes them without bound.

The tenant has 200,000 pages and is at its `stored_bytes`. Its `write` token sends the same drop of all
pages 30 times, as appends of 31 bytes. Only the first changes a page, but each adds about 4 MB.
With --control the drop is sent once.
"""

from small_rig import *

LIMIT, PAGES = 1_000_000, 200_000


def check():
    with Cluster(16260) as cluster:
        cluster.create("shop", {"limits": {"stored_bytes": LIMIT}})
        writer = Client(cluster, "shop")
        stored = lambda: cluster.state("shop")["layer_bytes"]
        assert writer.append([entry(1, [patch(page, 0, os.urandom(8)) for page in range(PAGES)])])[0] == "ok"
        assert writer.append([entry(2, [patch(0, 0, b"x")])])[0] == "full"
        when_full = stored()
        assert writer.append([entry(2, [drop(0, PAGES)])])[0] == "ok"
        after_one = stored()
        taken = sum(writer.append([entry(lsn, [drop(0, PAGES)])])[0] == "ok" for lsn in range(3, 3 if CONTROL else 32))
        return stored() > 2 * after_one, (f"the limit is {LIMIT}; the tenant stored {when_full} bytes when full, "
                                          f"{after_one} after one drop, and {stored()} after {taken} repetitions")


verdict(check)
