"""A backup says that nothing is being copied while its uploads fill the link, and so does each repeat.

Only downloaded bytes and finished requests count as progress, and all uploads share the link.
The control's link is fast.
"""

from directed_backup import VAULT, start_vault
from scenario import CONTROL, LIVE, Tenant, cluster, finish
from slow_link import SlowLink


def check() -> tuple[bool, str]:
    with cluster() as run:
        vault_port = int(start_vault(run).rpartition(":")[2])
        for n in range(16):
            Tenant(run, f"t{n}").fill(750)
        link = SlowLink(vault_port, 1e9 if CONTROL else 4e6)
        env = {"TIDEWELL_BACKUP_AWS_ENDPOINT_URL": link.url}
        command = "backup", "--store", LIVE, "--to", VAULT, "--timeout", "10s"
        for _ in range(4):
            result = run.cli(*command, env=env, check=False)
            if result.returncode == 0:
                return False, f"the backup ended after {link.sent >> 20} MiB"
            assert "nothing has been copied" in result.stderr, result.stderr
        return True, f"four runs sent {link.sent >> 20} MiB, and none ended"


finish(check)
