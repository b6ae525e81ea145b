"""The extension does not crash its host.

Two SQLite libraries load it. The first is shut down and unloaded, and the second then opens a tenant that
does not exist. With --control the first stays loaded."""

import _ctypes
import ctypes
import os
import resource
import shutil
import signal
from pathlib import Path

from small_cluster import EXTENSION, Cluster, run

READ_WRITE_CREATE_URI, CANTOPEN = 0x46, 14


def load(copy):
    maps = Path("/proc/self/maps").read_text().splitlines()
    path = next(line.split()[-1] for line in maps if "/libsqlite3.so" in line)
    library, db = ctypes.CDLL(shutil.copy(path, copy), os.RTLD_DEEPBIND), ctypes.c_void_p()
    assert library.sqlite3_open(b":memory:", ctypes.byref(db)) == 0
    library.sqlite3_enable_load_extension(db, 1)
    assert library.sqlite3_load_extension(db, EXTENSION.encode(), None, None) == 0
    assert library.sqlite3_close(db) == 0
    return library


def check(is_control):
    with Cluster(23060) as cluster:
        first, second = load(f"{cluster.dir}/first.so"), load(f"{cluster.dir}/second.so")
        if not (child := os.fork()):
            signal.alarm(60)
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            first.sqlite3_shutdown()
            if not is_control:
                _ctypes.dlclose(first._handle)
            name, db = f"file:missing?vfs=tidewell&mode=ro&url={cluster.url}", ctypes.c_void_p()
            os._exit(second.sqlite3_open_v2(name.encode(), ctypes.byref(db), READ_WRITE_CREATE_URI, None))
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return code != CANTOPEN, f"the program died of signal {-code}" if code < 0 else f"the open returned {code}"


run(check)
