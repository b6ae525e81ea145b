"""Large transactions, with the most memory that each takes, and then a branch and a restore.

Every transaction runs in a new process, so it starts with empty caches in the client.
"""

import os
import time
import traceback
from contextlib import closing

from cluster import connect, is_tenant, seconds_for

ROW_BYTES = 210
STEPS = {
    "`CREATE INDEX`": "CREATE INDEX i ON t(name);",
    "A migration that rewrites every row": "BEGIN; ALTER TABLE t ADD COLUMN m; UPDATE t SET m = n + 1; COMMIT;",
    "Two rewrites, one in a savepoint": "BEGIN; UPDATE t SET m = m + 1; SAVEPOINT s; UPDATE t SET n = n + 1; COMMIT;",
    "`VACUUM`": "VACUUM;",
}


def import_script(megabytes):
    """Each value of `n` is in 1,000 rows, which are spread over the whole table."""
    rows = megabytes * 1000 // ROW_BYTES * 1000
    return f"""BEGIN; CREATE TABLE t(k INTEGER PRIMARY KEY, n, name, text);
        WITH RECURSIVE s(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM s WHERE k < {rows})
        INSERT INTO t SELECT k, k % {rows // 1000}, hex(randomblob(16)),
            printf('order %d of customer %d, %s %.80c', k, k * 7919 % 100003, hex(randomblob(24)), '.')
        FROM s; COMMIT;"""


def measure(uri, script):
    """Returns the seconds and the megabytes of memory that the script takes."""
    began = time.monotonic()
    if (child := os.fork()) == 0:
        try:
            with closing(connect(uri)) as db:
                db.executescript(f"PRAGMA page_size=8192; {script}")
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
    _, status, usage = os.wait4(child, 0)
    assert status == 0, script
    return time.monotonic() - began, usage.ru_maxrss / 1000


def run(cluster, uri):
    for title, script in {"Import": import_script(cluster.megabytes), **STEPS}.items():
        seconds, megabytes = measure(uri, script)
        yield f"{title}, s", seconds
        yield f"{title}: the client's memory, MB", megabytes
    if not is_tenant(uri):
        os.remove(uri.removeprefix("file:"))
        return
    yield "`tenant branch`, s", seconds_for(cluster.command, "tenant branch large trial")
    yield "`tenant restore`, s", seconds_for(cluster.command, "tenant restore large --lsn 100")
    yield "`tenant restore --undo`, s", seconds_for(cluster.command, "tenant restore large --undo")
