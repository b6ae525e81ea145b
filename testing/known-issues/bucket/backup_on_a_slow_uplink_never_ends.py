"""A backup says that nothing is being copied while its uploads fill the link, and so does each repeat.

Only downloaded bytes and finished requests count as progress, and all uploads share the link.
The control's link is fast.
"""

import os

from oprig import CONTROL, VAULT, last, main
from slow_link import SlowLink


def test(rig):
    rig.start()
    for n in range(16):
        rig.cli("tenant", "create", f"t{n}")
        rig.write(f"t{n}", {page: os.urandom(8000) for page in range(750)})
    link = SlowLink(rig.port + 9, rig.port, 1e9 if CONTROL else 4e6)
    env = {f"TIDEWELL_BACKUP_{k}": v for k, v in rig.env().items() if k.startswith("AWS_")}
    env["TIDEWELL_BACKUP_AWS_ENDPOINT_URL"] = link.url
    command = "backup", "--store", rig.store, "--to", VAULT, "--timeout", "10s"
    for _ in range(4):
        result = rig.cli(*command, env=env, check=False)
        if result.returncode == 0:
            return False, f"the backup ended after {link.sent >> 20} MiB"
        assert "nothing has been copied" in last(result), last(result)
    layers = len(rig.keys("vault/objects/"))
    return True, f"four runs sent {link.sent >> 20} MiB, and stored {layers} layers: {last(result)}"


main(test, 22050)
