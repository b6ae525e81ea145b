"""A lone controller exits when the disk of its records is full, although it could still answer lookups."""
from diskrig import *

CLONE_NEWNS, MNT_DETACH = 0x20000, 2

def check(stack):
    if libc.unshare(CLONE_NEWNS) or subprocess.run(["mount", "--make-rprivate", "/"]).returncode:
        raise CannotTell("a mount takes root")
    cluster = Cluster(stack)
    home, controller = f"{cluster.dir}/controller", cluster.children[1]
    controller.kill(); controller.wait()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", home]).returncode:
        raise CannotTell("no tmpfs could be mounted")
    stack.callback(libc.umount2, home.encode(), MNT_DETACH)
    controller = cluster.start("controller", ["controller", "--dir", home, "--listen", cluster.url.removeprefix("http://")])[0]
    cluster.server(0)
    cluster.create("shop", 0)
    subprocess.run(["dd", "if=/dev/zero", f"of={home}/ballast", "bs=4k"], stderr=subprocess.DEVNULL)
    for number in range(400):
        if http("PUT", f"{cluster.url}/v1/tenants/t{number}", {})[0] != 200: break
    has_ended = until(lambda: controller.poll() is not None, 10)
    return [f"the controller exited with {controller.returncode}"] if has_ended else []

main(check)
