"""The CRCs of frames and of HTTP messages, as docs/protocol.md and docs/http-api.md give them.

The standard library lacks CRC-32C. A client that needs speed should use a native one.
"""

from __future__ import annotations

import struct

HEAD_CRC, BODY_CRC = "tidewell-head-crc32c", "tidewell-body-crc32c"
ECHO_CRC = "tidewell-echo-crc32c"
EQUAL_ECHOES = 3  # A request that arrives this often with the same changes has passed a proxy.
HEADER_FIELDS = struct.Struct("<IBBQI")  # The length, the kind, the flags, the id and the body's CRC.


class Garbled(ConnectionError):
    """A CRC is missing or wrong. The request may be sent again, on a new connection."""

    def __init__(self):
        super().__init__("the answer has no CRC, or it was garbled in transit")


def _table_entry(crc):
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


_TABLE = [_table_entry(byte) for byte in range(256)]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ _TABLE[crc & 0xFF ^ byte]
    return crc ^ 0xFFFFFFFF


def encode_frame(kind, request_id, body):
    fields = HEADER_FIELDS.pack(len(body), kind, 0, request_id, crc32c(body))
    return fields + struct.pack("<I", crc32c(fields)) + body


def receive_frame(receive):
    """Returns the kind, the id and the body of a frame. `receive(count)` gives the next bytes."""
    fields = receive(HEADER_FIELDS.size)
    if receive(4) != struct.pack("<I", crc32c(fields)):  # Never wait for a garbled length.
        raise Garbled()
    length, kind, _, request_id, body_crc = HEADER_FIELDS.unpack(fields)
    body = receive(length)
    if crc32c(body) != body_crc:
        raise Garbled()
    return kind, request_id, body


def request_headers(method, target, body=b""):
    """The headers with the CRCs of an HTTP request. `target` is its path and its query."""
    headers = {BODY_CRC: _digits(body)}
    return {**headers, HEAD_CRC: _head_crc(f"{method} {target}", headers)}


def verify_answer(sent_headers, status, headers, body):
    """Returns the body of the answer to a request that had `sent_headers`."""
    if headers.get(HEAD_CRC) != _head_crc(f"{status} {sent_headers[HEAD_CRC]}", headers):
        raise Garbled()
    stated = headers.get(BODY_CRC)
    if stated == "trailing":
        body, stated = body[:-8], body[-8:].decode("latin-1")
    if stated != _digits(body):
        raise Garbled()
    return body


def echo_differs(status: int, echo: str | None, host: str, authorization: str) -> bool:
    """Whether a redirect or a refusal rests on other headers than those that were sent."""
    judged = f"{host}\n" if status == 307 else f"{host}\n{authorization}\n"
    return echo not in (None, _digits(judged.encode("latin-1")))


def _head_crc(first_line, headers):
    lines = [first_line]
    for name, value in sorted((name.lower(), value) for name, value in headers.items()):
        if name == "location" or name.startswith("tidewell-") and name != HEAD_CRC:
            lines.append(f"{name}:{value}")
    return _digits("".join(f"{line}\n" for line in lines).encode("latin-1"))


def _digits(data):
    return f"{crc32c(data):08x}"
