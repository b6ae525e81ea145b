"""A cluster on the rig of testing/promise-check, with the SQLite extension loaded."""

import contextlib
import importlib
import os
import shutil
import sqlite3
import subprocess
import sys
import traceback

sys.dont_write_bytecode = True
sys.path.insert(0, os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing/promise-check")
fault_run = importlib.import_module("fault_run")

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["TIDEWELL_SQLITE"])


class Cluster(fault_run.Run):
    def cli(self, *arguments, check=True):
        command = [os.environ["TIDEWELL_BIN"], *map(str, arguments)]
        env = self.env | {"TIDEWELL_URL": self.urls}
        done = subprocess.run(
            command, env=env, input="", capture_output=True, text=True, timeout=120, check=False
        )
        assert not (check and done.returncode), done.stderr
        return done

    def uri(self, tenant, more=""):
        return f"file:{tenant}?vfs=tidewell&url={self.urls}{more}"

    def connect(self, tenant, more="", timeout=5):
        options = {"isolation_level": None, "check_same_thread": False}
        return sqlite3.connect(self.uri(tenant, more), uri=True, timeout=timeout, **options)


@contextlib.contextmanager
def cluster(*arguments, servers=2, weather=None):
    """It takes 100 ports from PORT on."""
    sizes = ",".join(["800"] * servers)
    port = os.environ.get("PORT", "22000")
    options = fault_run.parse(["--port", port, "--memory-mb", sizes, "--disk-mb", sizes, *arguments])
    options.own_disks = False
    run = Cluster(options, weather or {})
    try:
        run.start()
        yield run
    finally:
        run.close()
        shutil.rmtree(run.dir)


def main(check):
    """`check(is_control)` returns whether it saw the bug, and what it saw."""
    try:
        is_bug, saw = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        is_bug, saw = 2, f"could not tell: {error!r}"
    print(saw, flush=True)
    os._exit(int(is_bug))
