"""The clock of all records, and the hashes and the codec that the system's libraries provide."""

import asyncio
import ctypes
import os
import random
import time

xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
lz4 = ctypes.CDLL("liblz4.so.1").LZ4_decompress_safe
lz4.argtypes, lz4.restype = (
    [ctypes.c_char_p, ctypes.c_char_p, ctypes.c_int, ctypes.c_int],
    ctypes.c_int,
)
iscsi = ctypes.CDLL("libisal.so.2").crc32_iscsi
iscsi.argtypes, iscsi.restype = [ctypes.c_char_p, ctypes.c_int, ctypes.c_uint32], ctypes.c_uint32
# Child processes inherit it, so that all records have one clock.
EPOCH = float(os.environ.setdefault("HISTORY_CHECK_EPOCH", repr(time.time() - time.monotonic())))


def now():
    return round(EPOCH + time.monotonic(), 6)


async def pause(seconds):
    await asyncio.sleep(seconds * random.uniform(0.3, 1.7))


def crc32c(data):
    return iscsi(data, len(data), 0xFFFFFFFF) ^ 0xFFFFFFFF


def fingerprint(page):
    return xxh3(page, len(page), 0)


def demand(holds, why):
    if not holds:
        raise ValueError(why)
