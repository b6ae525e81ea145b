"""A server whose clock is ten minutes slow keeps expired keys, although their issuer has new ones.

The issuer is a mock of a pod identity service on loopback. The server starts near the end of the
first keys' life, and the next keys are on offer from the moment that it is ready. The control has
the right time. With `--mended`, the clock is set right before the first keys expire.
"""

import glob
import json
import os
import sys
import time

from store_rig import CONTROL, SECRET, content, main, refusal, until

LIFE, PATIENCE = 30, 100


def test(rig):
    rig.start(servers=0)
    expiry = {"first": time.time() + LIFE, "second": time.time() + 3600}
    offered, fetches, refused = ["first"], [], []

    def rule(request):
        if request.path == "/issuer":
            fetches.append(name := offered[-1])
            end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(expiry[name]))
            keys = {"AccessKeyId": name, "SecretAccessKey": SECRET, "Token": "token-of-" + name, "Expiration": end}
            return 200, {"content-type": "application/json"}, json.dumps(keys).encode()
        if time.time() > expiry.get(request.sender, float("inf")):
            refused.append(request.key)
            return refusal(400, "ExpiredToken")

    def save(name, text):
        with open(f"{rig.dir}/next", "w") as file:
            file.write(text)
        os.rename(file.name, f"{rig.dir}/{name}")
        return f"{rig.dir}/{name}"

    rig.rule = rule
    assert rig.server(0, {
        "AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None,
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": rig.endpoint + "/issuer",
        "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": save("token", "pod"),
        "AWS_METADATA_ENDPOINT": rig.endpoint,  # So that even the last source of keys is on loopback.
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME_TIMESTAMP_FILE": save("clock", "+0\n" if CONTROL else "-600\n"),
        "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }), rig.log("server-0")[-500:]
    offered.append("second")
    rig.must("PUT", "tenants/shop")
    lsn = rig.write("shop", 200)
    assert rig.flush("shop")
    rig.must("POST", "tenants/shop/evict")
    if "--mended" in sys.argv:
        save("clock", "+0\n")
    assert time.time() < expiry["first"] - 5, "the start took too long"
    time.sleep(expiry["first"] + 1 - time.time())

    rig.write("shop", 1, version=1)
    if until(PATIENCE, lambda: rig.read("shop", 150, lsn, 2) == (200, content(150)) and rig.flush("shop", 2), 1):
        return False, (f"cold reads and flushes work {time.time() - expiry['first']:.0f} s after the first keys' end; "
                       f"the store refused {len(refused)} requests")
    assert refused, "the failure has another cause"
    return True, (f"{PATIENCE} s after the keys expired, a cold read gets {rig.read('shop', 150, lsn, 2)[0]} and a flush "
                  f"{'works' if rig.flush('shop', 2) else 'fails'}; the store has said ExpiredToken {len(refused)} times, "
                  f"and the new keys were fetched {fetches.count('second')} times")


main(test, 19500)
