"""Commits to a file and a tenant, on a disk that has no room to overwrite the journal's header.

The last argument may have the foreign VFS fail to `truncate` or `sync` instead, or to cut the journal to its `limit`, or SQLite pass for `3.38.5` or `3.39.0`.
"""

import ctypes
import errno
import sqlite3
import sys
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_void_p

NAME_OFFSET, OPEN_OFFSET, SET_SYSTEM_CALL_OFFSET, VFS_BYTES = 24, 40, 144, 168  # of a sqlite3_vfs
SQLITE_FULL, SQLITE_OK_LOAD_PERMANENTLY, SQLITE_OPEN_MAIN_JOURNAL = 13, 256, 0x800
VERSIONS = {"3.38.5": (3_038_005, 262), "3.39.0": (3_039_000, 265)}  # with how many routines each has
Write = CFUNCTYPE(c_ssize_t, c_int, c_void_p, c_size_t, c_int64, use_errno=True)
real_write = Write(("pwrite64", ctypes.CDLL(None)))


@Write
def write(file, data, length, offset):
    if variant != "limit" and offset == 0 and ctypes.string_at(data, length) == bytes(28):
        ctypes.set_errno(errno.ENOSPC)
        return -1
    return real_write(file, data, length, offset)


extension, main, attached, variant = sys.argv[1:]
library = ctypes.CDLL("libsqlite3.so.0")
vfs = CFUNCTYPE(c_void_p, c_char_p)(("sqlite3_vfs_find", library))(b"unix")
Open = CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p, c_int, c_void_p)
METHODS = {  # their places in a sqlite3_io_methods, and their types
    "close": (1, CFUNCTYPE(c_int, c_void_p)),
    "write": (3, CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_int64)),
    "truncate": (4, CFUNCTYPE(c_int, c_void_p, c_int64)),
    "sync": (5, CFUNCTYPE(c_int, c_void_p, c_int)),
}
table, callbacks, calls = (c_void_p * 19)(), [], []


def shim(name, own):
    """A method of the foreign VFS's journals, which knows its files by their table."""

    def method(file, *arguments):
        if c_void_p.from_address(file).value != ctypes.addressof(table):
            print("a journal has a strange table")
        calls.append(name)
        is_last = calls[-2:] == ["truncate", "sync"] if name == "sync" else True
        return SQLITE_FULL if is_committing and name == variant.replace("limit", "truncate") and is_last else own(file, *arguments)

    return method


@Open
def open_file(_, name, file, flags, out_flags):
    code = Open(c_void_p.from_address(vfs + OPEN_OFFSET).value)(vfs, name, file, flags, out_flags)
    if code == 0 and flags & SQLITE_OPEN_MAIN_JOURNAL:
        methods = c_void_p.from_address(file)
        ctypes.memmove(table, methods.value, ctypes.sizeof(table))
        for method, (at, kind) in METHODS.items():
            callbacks.append(kind(shim(method, kind(table[at]))))
            table[at] = ctypes.cast(callbacks[-1], c_void_p)
        methods.value = ctypes.addressof(table)
    return code


foreign, is_committing = ctypes.create_string_buffer(ctypes.string_at(vfs, VFS_BYTES)), False
foreign_name = c_char_p.from_buffer(foreign, NAME_OFFSET)
foreign_name.value = b"foreign"
c_void_p.from_buffer(foreign, OPEN_OFFSET).value = ctypes.cast(open_file, c_void_p).value
library.sqlite3_vfs_register(foreign, 0)


@CFUNCTYPE(c_int, c_void_p, c_void_p, c_void_p)
def load_as_old_sqlite(connection, message, routines):
    """Gives the extension this SQLite's routines, but for the one that tells the version."""
    number, count = VERSIONS[variant]
    old = (c_void_p * count).from_buffer_copy(ctypes.string_at(routines, 8 * count))
    version = CFUNCTYPE(c_int)(lambda: number)
    old[list(old).index(ctypes.cast(library.sqlite3_libversion_number, c_void_p).value)] = ctypes.cast(version, c_void_p)
    code = ctypes.CDLL(extension + ".so").sqlite3_extension_init(c_void_p(connection), c_void_p(message), old)
    return 0 if code == SQLITE_OK_LOAD_PERMANENTLY else code


if variant in VERSIONS:
    library.sqlite3_auto_extension(load_as_old_sqlite)
    try:
        sqlite3.connect(":memory:")
    except sqlite3.Error as error:
        assert not library.sqlite3_vfs_find(b"tidewell")
        print(error)
        sys.exit()
    library.sqlite3_reset_auto_extension()
else:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(extension)
mode = "TRUNCATE" if variant in ("truncate", "sync") else "PERSIST"
connection = sqlite3.connect(main, uri=True, isolation_level=None)
connection.executescript(f"""
    ATTACH '{attached}' AS other; CREATE TABLE main.t(x); CREATE TABLE other.t(x);
    PRAGMA main.journal_mode=PERSIST; PRAGMA other.journal_mode={mode};
    PRAGMA other.journal_size_limit={100 if variant == "limit" else -1};
    BEGIN; INSERT INTO main.t VALUES (1); INSERT INTO other.t VALUES (1);""")

address = c_void_p.from_address(vfs + SET_SYSTEM_CALL_OFFSET).value
set_system_call = CFUNCTYPE(c_int, c_void_p, c_char_p, Write)(address)
for name in b"pwrite", b"pwrite64":
    set_system_call(vfs, name, write)
is_committing = True
try:
    connection.execute("COMMIT")
except sqlite3.Error as error:
    print(error)
connection.close()
