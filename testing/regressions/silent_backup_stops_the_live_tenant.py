"""A backup that cannot be read is refused before anything changes.

The backup's store takes requests and never answers, as behind a firewall that drops packets. The live
bucket is well. With --control the backup's store answers 503 instead.
"""

import subprocess
import time

from directed_rig import content
from rig import BIN
from scenario import CONTROL, LIVE, Cluster, Tenant, cluster, finish

VAULT = f"{LIVE}/vault"
WATCHED_SECONDS = 75


def give_the_backup_its_own_keys(run: Cluster) -> None:
    own = {name: value for name, value in run.env.items() if name.startswith("AWS_")}
    own["AWS_ACCESS_KEY_ID"] = "vault"
    run.servers[0].env |= {f"TIDEWELL_BACKUP_{name}": value for name, value in own.items()}


def check() -> tuple[bool, str]:
    with cluster(prepare=give_the_backup_its_own_keys) as run:
        Tenant(run, "shop").fill(10)
        run.cli("backup", "--store", LIVE, "--to", VAULT)
        run.set_faults("faults/vault", {"down": True} if CONTROL else {"stall": 1, "stall_s": 600})

        command = [BIN, "tenant", "restore", "shop", "--from", VAULT, "--timeout", "20s"]
        restore = subprocess.Popen(
            [*command, "--url", run.urls], env=run.env, stdin=subprocess.DEVNULL
        )
        try:
            began = answered = time.monotonic()
            longest = 0.0
            while time.monotonic() < began + WATCHED_SECONDS:
                read = f"{run.urls}/v1/tenants/shop/pages/0?lsn=10"
                if run.cluster.request("GET", read, None, 2) == ("ok", content(0)):
                    answered = time.monotonic()
                longest = max(longest, time.monotonic() - answered)
                time.sleep(0.3)
            status = restore.poll()
        finally:
            restore.kill()
        return longest > 30, (
            f"the tenant went unanswered for {longest:.0f} s of {WATCHED_SECONDS}, and the command "
            + ("is still running" if status is None else f"exited with {status}")
        )


finish(check)
