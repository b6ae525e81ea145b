"""A backup keeps purged tenants, and one deleted since an earlier run can be restored.

A SQLite tenant is backed up and then purged by mistake. Its program opens the database again, which
makes an empty tenant of that name. After the next backup, the restore succeeds with an empty database.
With --control the program does not open the database again before the second backup.

If the restore refuses to choose between the two tenants, it is given the earlier copy that it lists.
"""

import os
import re
import subprocess
import sys

from oprig import CONTROL, LIVE, VAULT, last, main

PROGRAM = """
import sqlite3, sys
c = sqlite3.connect(':memory:'); c.enable_load_extension(True); c.load_extension(sys.argv[1])
c = sqlite3.connect('file:shop?vfs=tidewell', uri=True, isolation_level=None)
print([c.execute(sql).fetchall() for sql in sys.argv[2:]][-1])
"""


def test(r):
    def sql(*statements):
        return last(subprocess.run([sys.executable, "-c", PROGRAM, os.environ["TIDEWELL_SQLITE"], *statements],
                                   env=r.env(), capture_output=True, text=True, timeout=90))
    r.start()
    count = "select count(*) from orders"
    assert sql("create table orders(n)", "insert into orders values (1), (2), (3)", count) == "[(3,)]"
    r.cli("backup", "--store", LIVE, "--to", VAULT)
    r.cli("tenant", "delete", "shop", "--purge")
    if not CONTROL:
        print("the program, after the purge:", sql(count))
    second = r.cli("backup", "--store", LIVE, "--to", VAULT, check=False)
    print("second backup:", second.returncode, " ".join(second.stdout.split()))
    restore = r.cli("tenant", "restore", "shop", "--from", VAULT, check=False)
    print("restore:", restore.returncode, last(restore))
    if restore.returncode and not CONTROL:
        earlier = re.search(r"s3://\S+#index:\d+", restore.stderr)[0]
        restore = r.cli("tenant", "restore", "shop", "--from", earlier, check=False)
    assert restore.returncode == 0, "the restore was refused: " + last(restore)
    rows = sql(count)
    return rows != "[(3,)]", f"the restore succeeded, and the query gives: {rows}"


main(test, 15020)
