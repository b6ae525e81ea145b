"""The bucket keeps dropped pages after the horizon has passed the drop.

A tenant drops all its 41 MB and goes on with 24 small commits. The server merges the drop's delta with
theirs. The horizon is then raised to 8 commits above the drop. The control raises it to the same LSN
before that merge. With `--one-append`, the drop and the commits are entries of one append instead.
"""

import os
import sys
import time

from small_rig import CONTROL, LAST, Cluster, drop, entry, image, verdict


def check():
    with Cluster(19100) as cluster:
        def stored_mb():
            listed = cluster.objects("objects/t/") + cluster.objects("index/t/")
            return round(sum(it["size"] for it in listed) / 1e6, 1)

        tenant = cluster.create("t")
        for first in range(0, 5000, 1000):
            tenant.write([image(first + page, os.urandom(8192)) for page in range(1000)])
        cluster.post("t", "compact")
        dropped_at = tenant.mark[0] + 1
        horizon = dropped_at + 8
        entries = [entry(dropped_at, [drop(0, LAST)])]
        for lsn in range(dropped_at + 1, dropped_at + 25):
            entries.append(entry(lsn, [image(page, os.urandom(8192)) for page in range(8)]))

        if "--one-append" in sys.argv and not CONTROL:
            tenant.append(*entries)
        else:
            for each in entries:
                tenant.append(each), tenant.flush()
                if CONTROL and tenant.mark[0] == horizon:
                    cluster.post("t", "horizon", {"lsn": horizon})
                    time.sleep(12)
        time.sleep(12)  # The server merges the deltas by itself.
        assert cluster.post("t", "horizon", {"lsn": horizon})["horizon_lsn"] == horizon

        for _ in range(12):
            cluster.post("t", "compact"), cluster.post("t", "sweep")
            if stored_mb() < 15:
                break
            time.sleep(3)
        counted = cluster.ask("GET", "/v1/tenants/t/usage")["stored_bytes"] / 1e6
        for layer in cluster.ask("GET", "/v1/tenants/t/layers"):
            print(layer["kind"], layer["start_lsn"], layer["end_lsn"], layer["bytes"])
        return stored_mb() >= 15, (
            f"41 MB were dropped at LSN {dropped_at}, 1.6 MB were written since, and the horizon is {horizon}; "
            f"the bucket has {stored_mb()} MB, and stored_bytes is {counted:.1f} MB")


verdict(check)
