"""`token_file` is reread every second.

A program opens a database with token_file=shop.token, and then changes its directory. The file is renewed
before the first token expires. With --variable the name is in TIDEWELL_TOKEN_FILE. The control stays in
its directory."""
import os
import sqlite3
import sys
import time

from small_cluster import Cluster, run


def check(is_control):
    with Cluster(14360, has_keys=True) as cluster:
        cluster.cli("tenant", "create", "shop")
        os.chdir(cluster.dir)
        cluster.issue(f"{cluster.dir}/shop.token", "6s", "write", "shop")
        if "--variable" in sys.argv:
            os.environ["TIDEWELL_TOKEN_FILE"] = "shop.token"
        db = cluster.connect("shop", "&timeout=5" + "&token_file=shop.token" * ("--variable" not in sys.argv))
        db.execute("CREATE TABLE orders(item)")
        if not is_control:
            os.mkdir("elsewhere"), os.chdir("elsewhere")
        cluster.issue(f"{cluster.dir}/shop.token", "1h", "write", "shop")
        time.sleep(8)
        failures = []
        for sql in "SELECT * FROM orders", "INSERT INTO orders VALUES ('tea')":
            try:
                db.execute(sql).fetchall()
            except sqlite3.DatabaseError as error:
                failures.append(f"{sql.split()[0]}: {error} ({db.execute('PRAGMA tidewell_error').fetchone()[0]})")
    return bool(failures), "8 s after the file was renewed: " + ("; ".join(failures) or "the connection reads and writes")


run(check)
