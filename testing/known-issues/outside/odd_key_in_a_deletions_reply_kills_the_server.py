"""One reply to DeleteObjects aborts the server, if it reports an error for a key that was not sent.

The gateway answers one deletion with InternalError for its first key, and changes one bit of that
key. With `--encoded` it percent-encodes the key instead, and with `--empty` it leaves it empty.
The control gets the same error with the exact key.
"""

import re
import sys
from urllib.parse import quote

from store_rig import CONTROL, content, main, until, xml


def spell(key):
    if CONTROL:
        return key
    if "--encoded" in sys.argv:
        return quote(key, safe="")
    return "" if "--empty" in sys.argv else chr(ord(key[0]) ^ 1) + key[1:]


def test(rig):
    rig.controller_flags = ["--second-purge-ms", 20000]
    rig.start()
    for tenant in "old", "shop":
        rig.must("PUT", f"tenants/{tenant}")
        lsn = rig.write(tenant, 300)
        assert rig.flush(tenant)
    answered = []

    def rule(request):
        if "delete" in request.query and b"objects/old/" in request.body() and not answered:
            first, *others = re.findall("<Key>(.*?)</Key>", request.body().decode())
            answered.append(spell(first))
            errors = (f"<Error><Key>{key}</Key><Code>InternalError</Code><Message>Try again.</Message></Error>"
                      for key in answered + others)
            return xml(200, f"<DeleteResult>{''.join(errors)}</DeleteResult>")

    rig.rule, server = rule, rig.processes["server-0"]
    rig.api("DELETE", "tenants/old?purge=true", patience=5)
    assert until(30, lambda: answered), "no DeleteObjects came"
    if until(10, lambda: server.poll() is not None):
        panic = re.search(r"panicked at \S*?([^/\s]+/src/\S+)\s+(.*)", rig.log("server-0").replace("registry/src", ""))
        return True, f"after an error for the key `{answered[0]}` the server ended with {server.poll()}: {panic and ' '.join(panic.groups())}"
    if not until(150, lambda: not rig.keys("objects/old/"), 1):
        return True, "the server lives, but has not repeated the deletion that failed"
    assert rig.read("shop", 7, lsn) == (200, content(7))
    return False, "the server lives, has repeated the deletion, and serves its other tenant"


main(test, 19460)
