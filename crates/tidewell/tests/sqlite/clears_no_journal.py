"""Commits to a file and a tenant, on a disk that has no room to overwrite the journal's header."""

import ctypes
import errno
import sqlite3
import sys
from ctypes import CFUNCTYPE, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_void_p

NAME_OFFSET, SET_SYSTEM_CALL_OFFSET, VFS_BYTES = 24, 144, 168  # of a sqlite3_vfs
Write = CFUNCTYPE(c_ssize_t, c_int, c_void_p, c_size_t, c_int64, use_errno=True)
real_write = Write(("pwrite64", ctypes.CDLL(None)))


@Write
def write(file, data, length, offset):
    if offset == 0 and ctypes.string_at(data, length) == bytes(28):
        ctypes.set_errno(errno.ENOSPC)
        return -1
    return real_write(file, data, length, offset)


library = ctypes.CDLL("libsqlite3.so.0")
vfs = CFUNCTYPE(c_void_p, c_char_p)(("sqlite3_vfs_find", library))(b"unix")
# The same VFS under another name stands for an application's own.
foreign = ctypes.create_string_buffer(ctypes.string_at(vfs, VFS_BYTES))
foreign_name = c_char_p.from_buffer(foreign, NAME_OFFSET)
foreign_name.value = b"foreign"
library.sqlite3_vfs_register(foreign, 0)

extension, main, attached = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension)
connection = sqlite3.connect(main, uri=True, isolation_level=None)
connection.executescript(f"""
    ATTACH '{attached}' AS other; CREATE TABLE main.t(x); CREATE TABLE other.t(x);
    PRAGMA main.journal_mode=PERSIST; PRAGMA other.journal_mode=PERSIST;
    BEGIN; INSERT INTO main.t VALUES (1); INSERT INTO other.t VALUES (1);""")

address = c_void_p.from_address(vfs + SET_SYSTEM_CALL_OFFSET).value
set_system_call = CFUNCTYPE(c_int, c_void_p, c_char_p, Write)(address)
for name in b"pwrite", b"pwrite64":
    set_system_call(vfs, name, write)
try:
    connection.execute("COMMIT")
except sqlite3.Error as error:
    print(error)
connection.close()
