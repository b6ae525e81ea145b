"""A transaction's journals move to TMPDIR past 16 MiB, and its pages past 62 MiB.

A process deletes nearly all rows of a table of 550 MB, under PRAGMA secure_delete=FAST, which the manual
advises. With --off it is OFF, the default outside Debian. With the documented caches, the process should stay
well under 350 MB. The control has secure_delete=ON, under which SQLite writes the pages that it frees."""
import sys

from small_cluster import Cluster, run

ROWS, MOST_MB = 5_000_000, 350
FILL = f"""
db = sqlite3.connect("file:shop?vfs=tidewell", uri=True, isolation_level=None)
db.execute("CREATE TABLE events(id INTEGER PRIMARY KEY, body)")
for _ in range(20):
    db.execute('''WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < {ROWS // 20})
        INSERT INTO events(body) SELECT printf('%.100c', 'x') FROM c''')
"""
DELETE = """
db = sqlite3.connect("file:shop?vfs=tidewell", uri=True, isolation_level=None)
db.execute(f"PRAGMA secure_delete={sys.argv[1]}").fetchall()
rows = db.execute("DELETE FROM events WHERE id > 10").rowcount
print(rows, int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) // 1000)
"""


def check(is_control):
    mode = "ON" if is_control else "OFF" if "--off" in sys.argv else "FAST"
    with Cluster(14260) as cluster:
        for program in FILL, DELETE:
            done = cluster.python(program, mode, timeout=140, TMPDIR=cluster.dir)
            assert done.returncode == 0, done.stderr.splitlines()[-1:]
    rows, peak_mb = map(int, done.stdout.split())
    assert rows == ROWS - 10
    return peak_mb > MOST_MB, f"deleting 550 MB under secure_delete={mode} took {peak_mb} MB of memory"


run(check)
