"""With `-c hot_standby=on`, PostgreSQL's default, a branch is `ready` while it is still recovering.

It gets an insert, is killed, and is started again. The control leaves the flag out.
A start that refuses the flag also keeps the promise.
"""

import postgres_scenario as pg
import scenario


def check():
    with pg.cluster(latency_ms=200) as run:
        flags = [] if scenario.CONTROL else ["-c", "hot_standby=on"]
        shop = pg.start(run, "shop", *flags)
        shop.sql("CREATE TABLE orders AS SELECT generate_series(1, 100) AS id")
        run.cli("tenant", "branch", "shop", "copy")
        copy = pg.Postgres(run, "copy", *flags)
        if not copy.is_ready():
            assert "hot_standby" in copy.complaint(), copy.log()
            return False, f"the start is refused: {copy.complaint()}"
        write = copy.attempt("INSERT INTO orders VALUES (101)")
        copy.kill()
        again = pg.Postgres(run, "copy", *flags)
        starts = again.is_ready()
        return write.returncode or not starts, (
            f"after `ready`, an insert says {write.stderr or 'nothing'}; after a kill the "
            f"branch {'starts' if starts else 'does not start: ' + again.complaint()}"
        )


scenario.finish(check)
