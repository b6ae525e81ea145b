"""A backup keeps purged tenants, and one deleted since an earlier run can be restored.

A SQLite tenant is backed up and then purged by mistake. Its program opens the database again, which
makes an empty tenant of that name. After the next backup, the restore succeeds with an empty database.
With --control the program does not open the database again before the second backup.

If the restore refuses to choose between the two tenants, it is given the earlier copy that it lists.
"""

import contextlib
import re
import sqlite3

from directed_backup import VAULT, start_vault
from scenario import CONTROL, LIVE, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:

        def sql(*statements: str) -> object:
            with contextlib.closing(run.connect("shop")) as db:
                try:
                    return [db.execute(each).fetchall() for each in statements][-1]
                except sqlite3.OperationalError as error:
                    return error

        start_vault(run)
        count = "select count(*) from orders"
        created = sql("create table orders(n)", "insert into orders values (1), (2), (3)", count)
        assert created == [(3,)], created
        run.cli("backup", "--store", LIVE, "--to", VAULT)
        run.cli("tenant", "delete", "shop", "--purge")
        if not CONTROL:
            print("the program, after the purge:", sql(count))
            run.must("GET", "tenants/shop")
        run.cli("backup", "--store", LIVE, "--to", VAULT, check=False)
        restore = run.cli("tenant", "restore", "shop", "--from", VAULT, check=CONTROL)
        if restore.returncode:
            earlier = re.search(r"s3://\S+#index:\d+", restore.stderr)[0]
            run.cli("tenant", "restore", "shop", "--from", earlier)
        rows = sql(count)
        return rows != [(3,)], f"the restore succeeded, and the query gives: {rows}"


finish(check)
