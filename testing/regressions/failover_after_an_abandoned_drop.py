"""A primary must outlive a server's restart while a drop that it has given up on is not yet durable.

The bucket refuses writes when a drop falls due, so the drop is abandoned. Eight
seconds later the server restarts. --takeover starts a rival instead. --control does neither.
"""

import sys
import time

import postgres_scenario as pg
import scenario
from directed_rig import until

FLAGS = "--patience", "200s", "-c", "autovacuum=off"
GARBAGE = (
    "CREATE TABLE junk AS SELECT generate_series(1, 60000)",
    "CHECKPOINT",
    "DROP TABLE junk",
)


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop", *FLAGS)
        shop.sql("CREATE TABLE orders AS SELECT 1 id")
        # Small drops are a minute apart, so the second waits until the database is quiet.
        shop.sql(*GARBAGE, "CHECKPOINT", *GARBAGE, "CHECKPOINT")
        time.sleep(35)
        run.set_faults("faults", {"put_error": 1.0})
        assert until(40, lambda: "waiting for shop" in shop.log()), "no drop was sent"
        time.sleep(8)
        if "--takeover" in sys.argv:
            shop = pg.Postgres(run, "shop", *FLAGS)
            time.sleep(5)
        elif not scenario.CONTROL:
            with (server := run.servers[0]).busy:
                server.kill()
                run.set_faults("faults", {})
                server.start()
        run.set_faults("faults", {})
        shop.is_ready()
        done = shop.attempt(
            "INSERT INTO orders VALUES (2)", "SELECT count(*) FROM orders"
        )
        time.sleep(3)
        if shop.has_ended() or done.stdout.strip() != "2":
            return True, f"the primary has ended: {shop.complaint()}"
        return (
            False,
            f"the primary goes on; {shop.log().count('stay stored')} drops were replaced",
        )


scenario.finish(check)
