"""A server that starts on a frozen file system never shows `disk stalled`, and keeps tenants.

With --control the file system is frozen just after the start.
"""

import subprocess
import time

from common import (
    CONTROL,
    SMALL,
    Cluster,
    device,
    filled,
    finish,
    mount_point,
    rig,
    run,
    servers,
)


def check(stack):
    path = mount_point(stack)
    run("mount", device(stack, 600), path)
    cluster = Cluster(stack)
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", path])
    cluster.server(0, path + "/cache", *SMALL)
    shop = filled(cluster, "shop", 0, 100)
    if not CONTROL:
        cluster.servers[0][0].terminate()
        cluster.servers[0][0].wait(30)
    run("fsfreeze", "--freeze", path)
    if not CONTROL:
        cluster.server(0, path + "/cache", *SMALL)
        shop.connect()
    cluster.server(1, None, *SMALL)
    began, was_shown = time.time(), False
    while time.time() < began + 70 and (hung := servers(cluster)[0])["tenants"]:
        was_shown |= hung["status"]["disk_stalled"]
        try:
            shop.write(range(100))
            shop.flush()
        except rig.Refused:
            pass
        time.sleep(1)
    return hung["tenants"] > 0, (
        f"after {time.time() - began:.0f} s of writes the server with the hung disk has "
        f"{hung['tenants']} tenants, and `disk stalled` was {'' if was_shown else 'never '}shown"
    )


finish(check)
