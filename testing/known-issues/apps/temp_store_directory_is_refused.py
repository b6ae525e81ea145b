"""Stock SQLite works on a tenant, and its temporary tables and large sorts use local files.

PRAGMA temp_store_directory names a directory that exists and is writable. The control gives the same
pragma to a plain main database that has the tenant attached."""
import os
import sqlite3

from small_cluster import Cluster, run


def check(is_control):
    with Cluster(14400) as cluster:
        os.mkdir(scratch := f"{cluster.dir}/scratch")
        if is_control:
            db = sqlite3.connect(f"file:{cluster.dir}/plain.db", uri=True, isolation_level=None)
            db.execute("ATTACH 'file:shop?vfs=tidewell' AS shop")
        else:
            db = cluster.connect("shop")
        try:
            db.execute(f"PRAGMA temp_store_directory='{scratch}'")
        except sqlite3.OperationalError as error:
            return True, f"a writable directory was refused: {error}"
        is_set = db.execute("PRAGMA temp_store_directory").fetchall() == [(scratch,)]
    return not is_set, "the directory was accepted" + ("" if is_set else ", but is not in force")


run(check)
