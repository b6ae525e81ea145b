"""A lone controller that is replaced while it runs stops leading before its successor takes a tenant over.

The successor starts from a snapshot of the controller's volume. The old owner cannot reach the store, but the
successor can call the old controller. With --control the successor gets a copy of the files instead.
It needs root, for the loop mounts. --secure adds tokens and TLS.
"""

import contextlib
import shutil
import sys
import time

from directed_rig import content, until
from nodes import FIFREEZE, FITHAW, Node
from scenario import CONTROL, FIRST_PORT, Cluster, Tenant, cluster, finish

PORT = FIRST_PORT + 61


def successor_of(run: Cluster, old: Node, url: str) -> Node:
    command = [*old.command]
    new = Node(run, "c1", command)
    values = {
        "--dir": f"{new.dir}/data",
        "--listen": f"127.0.0.1:{PORT}",
        "--advertise-url": url,
    }
    for flag, value in values.items():
        command[command.index(flag) + 1] = value
    old.ioctl(FIFREEZE)
    try:
        if CONTROL:
            shutil.copytree(f"{old.dir}/data", f"{new.dir}/data")
        else:
            shutil.copy(f"{old.dir}.img", f"{new.dir}.img")
    finally:
        old.ioctl(FITHAW)
    if not CONTROL:
        shutil.copytree(old.dir, new.dir, ignore=lambda _, names: names)
        new.mount()
    return new


def check() -> tuple[bool, str]:
    flags = [each for each in sys.argv if each == "--secure"]
    with cluster(*flags, servers=2) as run, contextlib.ExitStack() as stack:
        old, spare = run.controllers[0], run.servers[1]
        stack.enter_context(old.busy), stack.enter_context(spare.busy)
        old.kill(), shutil.rmtree(old.dir), old.mount(200), old.start()
        run.fill_all()
        stale = Tenant(run, "shop", server=0)
        stale.fill(1)
        spare.terminate()
        time.sleep(3)

        url = f"{run.urls.rsplit(':', 1)[0]}:{PORT}"
        new = successor_of(run, old, url)
        stack.callback(lambda: (new.kill(), new.mounted and new.unmount()))
        run.set_faults("faults/server-0", {"down": True})
        new.start(), new.wait_until_ready()
        spare.command[spare.command.index("--controller") + 1] = url
        spare.start()
        run.cluster.urls[:] = [url]
        assert until(60, lambda: (stale.owner() or (0,))[0] == 1), (
            "the tenant was not taken over"
        )
        fresh = Tenant.open(run, "shop")
        assert fresh.write([0], version=1) == "ok" and fresh.flush() == "ok"

        time.sleep(10)
        taken, page = stale.write([0], version=2), stale.read(0, 20)
        is_wrong = page == content(0, 2)
        return taken == "ok" or is_wrong, (
            f"10 s after the new owner had saved LSN 20, the old owner gave {taken} for another LSN 20, "
            f"and {'that other page' if is_wrong else page} for a read at it"
        )


finish(check)
