"""The past refuses every query, and pg_dump, if the database's default isolation is serializable.

The command overrides that default in postgresql.conf, but ALTER DATABASE and ALTER ROLE beat its flag.
--control sets it with ALTER SYSTEM.
"""

import subprocess

import postgres_scenario as pg
import scenario


def check() -> tuple[bool, str]:
    with pg.cluster() as run:
        shop = pg.start(run, "shop")
        scope = "SYSTEM" if scenario.CONTROL else "DATABASE postgres"
        shop.sql(f"ALTER {scope} SET default_transaction_isolation = serializable")
        shop.sql("CREATE TABLE orders AS SELECT 'tea' AS item")
        past = pg.start(run, "shop", "--lsn", pg.durable_lsn(run, "shop"))
        query = past.attempt("TABLE orders")
        command = [f"{pg.PROGRAMS}/pg_dump", past.url]
        dump = subprocess.run(
            command, capture_output=True, text=True, timeout=60, check=False
        )
        if query.stdout.strip() == "tea" and "tea" in dump.stdout:
            return False, "the past answers a query and pg_dump"
        return (
            True,
            f"a query got {query.stderr[:60]!r}, and pg_dump {dump.stderr[:90]!r}",
        )


scenario.finish(check)
