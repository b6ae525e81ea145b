"""XXH3-64 with a seed, which the log's digest is made of and the standard library lacks.

Only inputs of more than 16 bytes are covered: no entry is shorter. The `xxhash` package has a fast
one, as `xxhash.xxh3_64_intdigest(data, seed)`.
"""

import struct

MASK = 2**64 - 1
PRIME32 = (0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D)
PRIME64 = (
    0x9E3779B185EBCA87,
    0xC2B2AE3D27D4EB4F,
    0x165667B19E3779F9,
    0x85EBCA77C2B2AE63,
    0x27D4EB2F165667C5,
)
SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e"
    "2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)


def xxh3_64(data, seed):
    size = len(data)
    if size <= 16:
        raise ValueError("only inputs of more than 16 bytes are covered")
    if size > 240:
        return _long(data, seed)

    def mix(at, secret_at):
        (a, b), (x, y) = _words(data, at, 2), _words(SECRET, secret_at, 2)
        return _fold(a ^ ((x + seed) & MASK), b ^ ((y - seed) & MASK))

    total = size * PRIME64[0]
    if size <= 128:
        for i in range((size + 31) // 32):
            total += mix(16 * i, 32 * i) + mix(size - 16 * (i + 1), 32 * i + 16)
    else:
        total = _avalanche(total + sum(mix(16 * i, 16 * i) for i in range(8)))
        total += sum(mix(16 * i, 16 * (i - 8) + 3) for i in range(8, size // 16))
        total += mix(size - 16, 119)
    return _avalanche(total)


def _long(data, seed):
    words = enumerate(_words(SECRET, 0, 24))
    secret = struct.pack("<24Q", *((w - seed if i % 2 else w + seed) & MASK for i, w in words))
    lanes = [PRIME32[2], *PRIME64[:4], PRIME32[1], PRIME64[4], PRIME32[0]]

    def absorb(at, secret_at):
        for i, (word, key) in enumerate(zip(_words(data, at, 8), _words(secret, secret_at, 8))):
            key ^= word
            lanes[i ^ 1] = (lanes[i ^ 1] + word) & MASK
            lanes[i] = (lanes[i] + (key & 0xFFFFFFFF) * (key >> 32)) & MASK

    for stripe in range((len(data) - 1) // 64):
        absorb(64 * stripe, 8 * (stripe % 16))
        if stripe % 16 == 15:
            for i, key in enumerate(_words(secret, 128, 8)):
                lanes[i] = ((lanes[i] ^ (lanes[i] >> 47) ^ key) * PRIME32[0]) & MASK
    absorb(len(data) - 64, 121)

    keyed = [lane ^ key for lane, key in zip(lanes, _words(secret, 11, 8))]
    return _avalanche(len(data) * PRIME64[0] + sum(map(_fold, keyed[::2], keyed[1::2])))


def _words(data, at, count):
    return struct.unpack_from(f"<{count}Q", data, at)


def _fold(a, b):
    product = a * b
    return (product ^ (product >> 64)) & MASK


def _avalanche(value):
    value &= MASK
    value = ((value ^ (value >> 37)) * 0x165667919E3779F9) & MASK
    return value ^ (value >> 32)
