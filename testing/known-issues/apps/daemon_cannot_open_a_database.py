"""The child of a fork may open databases of its own. The manual forbids only its parent's.

A program checks its database, closes it, and becomes a daemon in the usual way: it forks, and closes all
descriptors from 3 on. The daemon then opens the database, with three tries. With --sockets it first
opens socket pairs of its own, and afterwards checks that what it sends on them arrives. In the control
the program does not check its database before the fork."""
import sys

from small_cluster import Cluster, run

DAEMON = """
import signal, socket
def count():
    db = sqlite3.connect("file:shop?vfs=tidewell&timeout=5", uri=True)
    try:
        return db.execute("SELECT count(*) FROM orders").fetchone()[0]
    finally:
        db.close()

if "--control" not in sys.argv:
    assert count() == 1
if child := os.fork():
    os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) % 256)
signal.alarm(40)
os.setsid()
os.closerange(3, 1024)
pairs = [socket.socketpair() for _ in range(10 * ("--sockets" in sys.argv))]
for _ in range(3):
    try:
        print("good: it read" if count() == 1 else "bad: a wrong count", flush=True)
        break
    except sqlite3.Error as error:
        print(f"bad: {error}", flush=True)
        time.sleep(1)
for one, other in pairs + [pair[::-1] for pair in pairs]:
    one.send(b"order 17")
    time.sleep(0.1)
    try:
        other.recv(100, socket.MSG_DONTWAIT)
    except BlockingIOError:
        print(f"bad: the bytes sent to the daemon's own socket {other.fileno()} were taken from it", flush=True)
os._exit(0)
"""


def check(_):
    with Cluster(14280) as cluster:
        cluster.connect("shop").execute("CREATE TABLE orders AS SELECT 'tea' AS item")
        done = cluster.python(DAEMON, *sys.argv[1:])
    lines = done.stdout.splitlines()
    is_bug = any(line.startswith("bad") for line in lines)
    assert is_bug or lines and done.returncode == 0, (done.returncode, done.stderr.splitlines()[-1:])
    return is_bug, "the daemon said: " + "; ".join(lines)


run(check)
