"""Tokens that the cluster's key did sign are refused as "not one that this cluster's key signed".

A JWT's `exp` may have a fraction, as `time.time() + 3600` gives, and issuers often add `aud`. The first must
be accepted. The second must be accepted, or be refused for a true reason.
With --control the claims are those of docs/protocol.md.
"""

from small_rig import *


def check():
    with Cluster(16460) as cluster:
        cluster.create("shop")
        sign, expiry = signer(cluster), int(time.time()) + 3600
        ask = lambda more: cluster.http("GET", "/v1/tenants/shop", token=sign(
            {"scope": "read", "tenant": "shop", "exp": expiry} | ({} if CONTROL else more)))
        fraction, audience = ask({"exp": expiry + 0.25}), ask({"aud": "tidewell"})
        is_bug = fraction[0] != 200 or "key signed" in audience[1].get("message", "")
        return is_bug, f"exp with a fraction: {fraction[0]} {fraction[1].get('message')}; aud: {audience[0]} {audience[1].get('message')}"


verdict(check)
