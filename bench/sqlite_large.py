"""Usage: sqlite_large.py EXTENSION DIRECTORY [MEGABYTES]

Times large transactions on a tenant and on a plain file in DIRECTORY, with the most memory that each
has taken. Every statement runs in a new process, so it starts with empty caches in the client.
"""

import os
import sqlite3
import sys
import time

extension, directory = sys.argv[1:3]
rows = int(sys.argv[3] if len(sys.argv) > 3 else 1000) * 1_000_000 // 210
STEPS = {
    "import": f"""BEGIN; CREATE TABLE t(k INTEGER PRIMARY KEY, n, name, text);
        WITH RECURSIVE s(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM s WHERE k < {rows})
        INSERT INTO t SELECT k, k % 1000, hex(randomblob(16)),
            printf('order %d of customer %d, %s %.80c', k, k * 7919 % 100003, hex(randomblob(24)), '.')
        FROM s; COMMIT;""",
    "CREATE INDEX": "CREATE INDEX i ON t(name);",
    "migration": "BEGIN; ALTER TABLE t ADD COLUMN m; UPDATE t SET m = n + 1; COMMIT;",
    "VACUUM": "VACUUM;",
}


def measure(uri, script):
    """Returns the seconds and the megabytes of memory that the script takes."""
    began = time.monotonic()
    if (child := os.fork()) == 0:
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(extension)
        database = sqlite3.connect(uri, uri=True, isolation_level=None)
        database.executescript(f"PRAGMA page_size=8192; {script}")
        database.close()
        os._exit(0)
    _, status, usage = os.wait4(child, 0)
    assert status == 0, script
    return time.monotonic() - began, usage.ru_maxrss / 1000


print("| Transaction | Plain file | Tenant | Ratio | Client's memory |\n|---|---|---|---|---|")
for name, script in STEPS.items():
    plain, _ = measure(f"file:{directory}/large.db", script)
    tenant, megabytes = measure("file:large?vfs=tidewell", script)
    ratio = tenant / plain
    print(f"| {name} | {plain:.1f} s | {tenant:.1f} s | {ratio:.1f} | {megabytes:.0f} MB |", flush=True)
