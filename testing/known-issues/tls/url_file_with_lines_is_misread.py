"""A token goes to the controllers that are listed beside its file.

The list has one controller on each line, as two uses of the manual's `echo` leave it. The control
separates them with a comma."""

import sqlite3

from tls_cluster import CONTROL, Cluster, verdict


def check():
    with Cluster(22200) as cluster:
        cluster.launch()
        cluster.must("tenant", "create", "shop")
        cluster.issue("shop", "write", "shop")
        urls = cluster.url, f"https://127.0.0.1:{cluster.port + 10}"
        cluster.replace("shop.token.url", ("," if CONTROL else "\n").join(urls) + "\n")
        try:
            cluster.database("shop", "shop").close()
        except sqlite3.Error as error:
            # A refusal of the list itself would be right too.
            return error.sqlite_errorcode == sqlite3.SQLITE_AUTH, f"the open failed with {error}"
    return False, "the database was opened"


verdict(check)
