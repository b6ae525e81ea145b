"""A server cannot start on a full disk if its cache's directories are missing, although it needs only the bucket."""
from diskrig import *

def check(stack):
    disk = Disk(stack, 64)
    cluster, directory = Cluster(stack, [disk]), disk.dir + "/cache"
    start = lambda: cluster.server(0, directory, "--memory-mb", "500", "--disk-mb", "20")
    start()
    shop = cluster.create("shop", 0)
    shop.write(range(50)); shop.flush()
    cluster.servers[0][0].kill(); cluster.servers[0][0].wait()
    shutil.rmtree(directory + "/layers")
    for size in "1M", "1k", "1k":
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.dir}/ballast", f"bs={size}", "oflag=append", "conv=notrunc"], stderr=subprocess.DEVNULL)
        subprocess.run(["sync", "-f", disk.dir])
    try: start()
    except CannotTell:
        if "No space left" not in cluster.log("server-0"): raise
        return ["the server does not start: " + cluster.log("server-0").strip().splitlines()[-1][-100:]]
    status, _ = http("GET", cluster.url + "/v1/tenants/shop/pages/5?wait_ms=15000")
    return [f"a read gets status {status}"] * (status != 200)

main(check)
