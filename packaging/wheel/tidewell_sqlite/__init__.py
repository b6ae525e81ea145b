"""Keeps SQLite databases in a Tidewell cluster.

    import tidewell_sqlite

    shop = tidewell_sqlite.connect("shop")
    past = tidewell_sqlite.connect("shop", at="10m ago")
"""

import functools
import sqlite3
from contextlib import closing
from pathlib import Path
from urllib.parse import quote, urlencode

__all__ = ["connect", "load", "loadable_path", "uri"]


def loadable_path() -> str:
    """Returns the extension's file, for programs that load it themselves."""
    return str(Path(__file__).with_name("libtidewell_sqlite.so"))


@functools.cache
def load() -> None:
    """Makes `vfs=tidewell` known to every later connection of this process."""
    with closing(sqlite3.connect(":memory:")) as loader:
        if not hasattr(loader, "enable_load_extension"):
            raise sqlite3.NotSupportedError(
                "this Python was built without --enable-loadable-sqlite-extensions; "
                "use one that has it, such as Debian's"
            )
        loader.enable_load_extension(True)
        loader.load_extension(loadable_path())


def uri(tenant: str, **parameters) -> str:
    """Returns the name by which SQLite opens a tenant, with parameters such as `lsn` and `url`."""
    query = urlencode({"vfs": "tidewell", **parameters}, quote_via=quote)
    return f"file:{quote(tenant, safe='')}?{query}"


def connect(tenant: str, **parameters) -> sqlite3.Connection:
    """Opens a tenant. To pass options to `sqlite3.connect`, call that with `uri` after `load`."""
    load()
    return sqlite3.connect(uri(tenant, **parameters), uri=True)
