"""A page server's restart ends a connection as idle in its transaction, although it was never idle.

The client sends a query every 0.1 s, under an idle_in_transaction_session_timeout of 5 s. The only page
server is down for 10 s. The backend's timer runs while it is suspended. --control restarts nothing.
"""

import threading
import time

import postgres_scenario as pg
import scenario


def restart(run: scenario.Cluster) -> None:
    time.sleep(2)
    with (server := run.servers[0]).busy:
        server.kill()
        time.sleep(10)
        server.start()


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop", "-c", "idle_in_transaction_session_timeout=5s")
        shop.sql("CREATE TABLE orders (id int)")
        fault = threading.Thread(
            target=(lambda _: None) if scenario.CONTROL else restart, args=[run]
        )
        fault.start()
        work = ["TABLE orders", r"\! sleep 0.1"] * 80
        done = shop.attempt("BEGIN", "INSERT INTO orders VALUES (1)", *work, "COMMIT")
        fault.join()
        if done.returncode:
            return True, f"the connection has ended: {done.stderr[:100]}"
        return False, "the transaction has committed"


scenario.finish(check)
