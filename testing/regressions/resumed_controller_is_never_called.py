"""A replaced owner does not answer while the successor can call the former lone controller.

That controller's machine is frozen while it is replaced: the process is paused, and its port takes no connections.
It resumes afterwards. Its server cannot reach the store. With --control the controller is not frozen.
"""

import os
import signal
import time

from directed_rig import content, until
from nodes import Node
from scenario import CONTROL, FIRST_PORT, Tenant, cluster, finish

ADDRESS = f"127.0.0.1:{FIRST_PORT + 61}"
URL = f"http://{ADDRESS}"


def check() -> tuple[bool, str]:
    with cluster(servers=2) as run, run.controllers[0].busy, run.servers[1].busy:
        old, spare = run.controllers[0], run.servers[1]
        stale = Tenant(run, "shop", server=0)
        stale.fill(1)
        spare.terminate()
        time.sleep(3)
        run.set_faults("faults/server-0", {"down": True})
        if not CONTROL:
            old.signal(signal.SIGSTOP)
            run.wire(closed=old.ports)

        new = Node(run, "c1", [*old.command])
        values = {
            "--dir": f"{new.dir}/data",
            "--listen": ADDRESS,
            "--advertise-url": URL,
        }
        for flag, value in values.items():
            new.command[new.command.index(flag) + 1] = value
        os.makedirs(new.dir)
        new.start()
        try:
            new.wait_until_ready()
            spare.command[spare.command.index("--controller") + 1] = URL
            spare.start()
            run.cluster.urls[:] = [URL]
            assert until(60, lambda: (stale.owner() or (0,))[0] == 1), "no takeover"
            fresh = Tenant.open(run, "shop")
            assert fresh.write([0], version=1) == "ok" and fresh.flush() == "ok"

            run.wire(opened=old.ports)
            old.signal(signal.SIGCONT)
            time.sleep(20)
            taken, page = stale.write([0], version=2), stale.read(0, 20)
        finally:
            new.kill()
        is_wrong = page == content(0, 2)
        return taken == "ok" or is_wrong, (
            f"20 s after the former controller could be called again, its owner gave {taken} for a second "
            f"LSN 20, and {'that other page' if is_wrong else page} for a read at it"
        )


finish(check)
