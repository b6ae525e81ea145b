"""A web application: its warm queries, its rate of pages, and its reads while the object store is down."""

import contextlib
import http.client
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, connect, seconds_for

CUSTOMERS, PRODUCTS, ORDERS = 20_000, 1000, 400_000
WORKERS, CLIENTS, SECONDS, OUTAGE_SECONDS = 4, 8, 10, 300
# A visitor waits this long for a page.
PATIENCE_SECONDS = 10

Figures = Iterator[tuple[str, float]]
# Whether the request wrote, whether it was answered rightly, and how many seconds that took.
Outcome = tuple[bool, bool, float]


def fill(uri: str) -> None:
    def counting(count: int) -> str:
        return f"WITH RECURSIVE r(k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM r WHERE k + 1 < {count})"

    with contextlib.closing(connect(uri)) as db:
        db.executescript(f"""PRAGMA page_size=8192; PRAGMA journal_mode=WAL; BEGIN;
            CREATE TABLE shop_customer(id INTEGER PRIMARY KEY, name);
            CREATE TABLE shop_product(id INTEGER PRIMARY KEY, name);
            CREATE TABLE shop_order(id INTEGER PRIMARY KEY, customer_id, product_id, boxes, note);
            {counting(CUSTOMERS)} INSERT INTO shop_customer SELECT k, 'customer ' || k FROM r;
            {counting(PRODUCTS)} INSERT INTO shop_product SELECT k, 'product ' || k FROM r;
            {counting(ORDERS)} INSERT INTO shop_order
                SELECT k, k % {CUSTOMERS}, k % {ORDERS // 1000}, 1, hex(randomblob(150)) FROM r;
            CREATE INDEX by_customer ON shop_order(customer_id);
            CREATE INDEX by_product ON shop_order(product_id); COMMIT;""")


@contextlib.contextmanager
def serving(cluster: Cluster, uri: str) -> Iterator[int]:
    """Runs the shop, and gives its port."""
    with socket.create_server(("127.0.0.1", 0)) as listener, open(f"{cluster.directory}/web.log", "a") as log:
        line = [sys.executable, "-B", "-m", "gunicorn", f"-w{WORKERS}", f"-bfd://{listener.fileno()}", "shop"]
        environment = os.environ | {"DATABASE": uri, "EXTENSION": cluster.extension}
        where = {"cwd": Path(__file__).parent, "pass_fds": [listener.fileno()], "stderr": log}
        with subprocess.Popen(line, env=environment, **where) as server:
            try:
                yield listener.getsockname()[1]
            finally:
                server.terminate()


def visit(port: int, seconds: float, write_share: float) -> list[Outcome]:
    """Asks for one page after another. A tenth of the customers get over half of the requests."""
    outcomes, choice, end = [], random.Random(), time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        customer, writes = int(CUSTOMERS * choice.random() ** 4), choice.random() < write_share
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, PATIENCE_SECONDS)) as web:
            try:
                web.request("POST" if writes else "GET", f"/{customer}")
                answer = web.getresponse()
                page = answer.read().decode()
                is_shown = page.startswith(f"customer {customer}:") and page.count("<li>") == 20
                is_right = answer.status == 201 if writes else is_shown
            except (OSError, http.client.HTTPException):
                is_right = False
        outcomes.append((writes, is_right, time.monotonic() - began))
    return outcomes


def crowd(port: int, seconds: float, write_share: float) -> list[Outcome]:
    with ThreadPoolExecutor(CLIENTS) as pool:
        visits = [pool.submit(visit, port, seconds, write_share) for _ in range(CLIENTS)]
        return [outcome for it in visits for outcome in it.result()]


def pages(cluster: Cluster, uri: str) -> Figures:
    fill(uri)
    with serving(cluster, uri) as port:
        crowd(port, SECONDS / 2, 0)
        for title, write_share in ("only reads", 0), ("10% writes", 0.1):
            outcomes = crowd(port, SECONDS, write_share)
            assert all(is_right for _, is_right, _ in outcomes)
            yield f"Django, {title}: requests/s", len(outcomes) / SECONDS


def warm_query(cluster: Cluster) -> Figures:
    fill(cluster.tenant("warm"))
    # Another size of cache keeps the first connection from taking over the writer's.
    for title in "first", "next":
        with contextlib.closing(connect(cluster.tenant("warm") + "&cache_mb=31")) as db:
            def query() -> None:
                rows = db.execute("SELECT note FROM shop_order WHERE product_id = 7").fetchall()
                assert len(rows) == 1000

            yield f"1,000 warm rows by index, a process's {title} connection: ms", 1000 * seconds_for(query)
            [said] = db.execute("PRAGMA tidewell_fetched").fetchone()
            yield f"The requests of that {title} connection", int(said.split()[3])


def outage(cluster: Cluster) -> Figures:
    fill(cluster.tenant("outage"))
    with serving(cluster, cluster.tenant("outage")) as port, ThreadPoolExecutor(1) as pool:
        traffic = pool.submit(crowd, port, OUTAGE_SECONDS + 2 * SECONDS, 0.1)
        for wait, is_down in (SECONDS, True), (OUTAGE_SECONDS, False):
            time.sleep(wait)
            cluster.set_store_down(is_down)
        reads = [(is_right, seconds) for writes, is_right, seconds in traffic.result() if not writes]
        assert all(is_right for _, is_right, _ in crowd(port, SECONDS / 2, 0.5)), "it has not recovered"
    yield "Django with 10% writes, around an outage of 5 minutes: reads", len(reads)
    yield "Those that failed", sum(not is_right for is_right, _ in reads)
    yield "The slowest of them, s", max(seconds for _, seconds in reads)
