"""On a store that throttles all servers alike, the busy one loses its tenants to an idle one."""
from diskrig import *

def check(stack):
    cluster = Cluster(stack)
    for id in range(3): cluster.server(id, None, "--max-undurable-seconds", "2")
    tenants = [cluster.create(f"t{number}", 0) for number in range(24)]
    time.sleep(5)
    cluster.faults(max_rps=5)
    def has_moved():
        for tenant in tenants:
            with contextlib.suppress(Refused, OSError): tenant.write([1], wait_ms=0)
        time.sleep(0.3)
        return "failing over" in cluster.log("controller")
    return ["the busy server was failed over"] if until(has_moved, 50) else []

main(check)
