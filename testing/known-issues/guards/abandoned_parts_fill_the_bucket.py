"""Entries in parts that never finish fill the bucket past both limits, and nothing counts them.

The tenant has `stored_bytes` of 10 MB and `log_bytes_per_second` of 100 KB. Its writer tries an entry of two
parts of 16 MB. Part 0 is uploaded, and part 1 is refused as `full`, which "changes nothing". The writer
tries again, 30 times in all. Every attempt leaves its 16 MB in the bucket.
With --control the writer sends the same pages as two plain appends.
"""

from small_rig import *

LIMITS, ATTEMPTS, PATIENCE_SECONDS = {"stored_bytes": 10_000_000, "log_bytes_per_second": 100_000}, 30, 90


def bucket_bytes(cluster):
    sizes = (os.path.getsize(f"{folder}/{name}") for folder, _, names in os.walk(f"{cluster.dir}/store") for name in names)
    try:
        return sum(sizes)
    except FileNotFoundError:
        return bucket_bytes(cluster)


def check():
    with Cluster(16280) as cluster:
        cluster.create("shop", {"limits": LIMITS})
        writer, codes, began = Client(cluster, "shop"), set(), time.time()
        halves = [[image(first + n, os.urandom(8192)) for n in range(2000)] for first in (0, 2000)]
        for _ in range(ATTEMPTS):
            if CONTROL:
                codes |= {writer.append([entry(writer.mark[0] + 1, half)], 100)[0] for half in halves}
                continue
            code, _, after = writer.part(entry(1, halves[0]), 0, 0, False, 1000)
            time.sleep(0.3)
            codes.add(writer.part(entry(1, halves[1]), 1, after, True, 1000)[0] if code == "ok" else code)
        seconds, allowed = time.time() - began, LIMITS["stored_bytes"] + 64 * 2**20
        for _ in range(PATIENCE_SECONDS):
            if bucket_bytes(cluster) > allowed:
                time.sleep(1)
        usage, held = cluster.http("GET", "/v1/tenants/shop/usage")[1], bucket_bytes(cluster)
        return held > allowed, (f"{ATTEMPTS} attempts in {seconds:.0f} s ended in {sorted(codes)}; the bucket still has "
                                f"{held} bytes, with limits of {LIMITS}; usage shows stored_bytes {usage['stored_bytes']}")


verdict(check)
