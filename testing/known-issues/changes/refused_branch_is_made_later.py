"""A branch that was refused for good is made later.

The first attempt of `tenant branch t copy --lsn 10` is delayed, and its connection breaks. The parent is
deleted, so the second gets a final no_such_tenant. The parent is undeleted, and the first attempt arrives.
With --namesake another tenant takes the parent's name instead. With --control the attempt never arrives.
"""

import contextlib
import select
import socket
import sys

from names import create, do, ok, text
from small_cluster import CONTROL, PORT, Cluster, in_background, judge

HELD = []


def relay(cluster, caller):
    with contextlib.suppress(OSError), caller, socket.create_connection(("127.0.0.1", PORT + 1)) as target:
        while data := (source := select.select([caller, target], [], [])[0][0]).recv(1 << 16):
            if source is caller and b"/copy/branch" in data and not HELD:
                while select.select([caller], [], [], 0.2)[0] and (more := caller.recv(9999)):
                    data += more
                HELD.append(data)
                return cluster.must("DELETE", "/v1/tenants/t")
            (target if source is caller else caller).sendall(data)


def accept(cluster, door):
    while True:
        in_background(relay, cluster, door.accept()[0])


def case():
    with Cluster(servers=1) as cluster:
        create(cluster, b"first")
        in_background(accept, cluster, socket.create_server(("127.0.0.1", PORT + 5)))
        done = do(cluster, f"branch t copy --lsn 10 --url http://127.0.0.1:{PORT + 5}")
        assert HELD and done.returncode
        if "unavailable" in done.stderr:
            return False, "the command left the outcome open"
        if "--namesake" in sys.argv:
            create(cluster, b"second")
        else:
            ok(cluster, "undelete t")
        if not CONTROL:
            with socket.create_connection(("127.0.0.1", PORT + 1), 60) as target:
                target.sendall(HELD[0])
                print(target.recv(1 << 16).split(b"\r")[0])
        if cluster.ask("GET", "/v1/tenants/copy")[0] != "ok":
            return False, "the refused branch does not exist"
        return True, f"the branch was refused for good, and now reads {text(cluster, 'copy')!r}"


judge(case)
