"""A program with two controllers' URLs can open nothing in a replaced cluster while one URL is down.

It has closed its only connection to the cluster that is gone. A new process with the same URLs is
served. With --control the program has only the URL that works.
"""

import contextlib
import os

from common import CONTROL, cluster, create, finish
from sql_process import program


def main():
    down = f",http://127.0.0.1:{int(os.environ.get('FIRST_PORT', '14100')) + 99}"
    with contextlib.ExitStack() as stack:
        with cluster() as run:
            urls = run.urls + ("" if CONTROL else down)
            survivor = stack.enter_context(program(urls))
            assert survivor("file:shop?vfs=tidewell") == survivor("CREATE TABLE t(x)") == []
            assert survivor("file::memory:") == []
        with cluster() as run, program(urls) as fresh:
            create(run, "inn")
            name = "file:inn?vfs=tidewell&timeout=6"
            assert fresh(name) == fresh("CREATE TABLE t(x)") == []
            opens = [survivor(name) or "ok" for _ in range(3)]
            return opens[-1] != "ok", f"a new process is served, and the earlier one's opens gave {opens}"


finish(main)
