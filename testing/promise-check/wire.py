"""Frames, packed pages and HTTP with their CRCs, by docs/protocol.md and docs/http-api.md."""

import asyncio
import concurrent.futures
import ctypes
import http.client
import itertools
import json
import random
import socket
import ssl
import struct
import urllib

from basics import crc32c, demand, fingerprint, lz4, now
from log_entries import PAGE, redo

GREETING = b"TIDEWELL\2\0\0\0"
PING, READ, APPEND, FLUSH, WATCH, TOKEN, PART, CHANGED_PAGES, LOCK = range(1, 10)
HEADER_BYTES, ACCEPT_PACKED = 22, 1
CODES = [
    None,
    "not_yet_ingested",
    "unavailable",
    "overloaded",
    "moved",
    "below_horizon",
    "no_such_tenant",
    "conflict",
    "invalid",
    "unauthorized",
    "corrupt",
    "rate_limited",  # retryable, but as wrong as a final refusal where no limit is set
    "full",
]
UNLISTED = None, "too_many", "below_horizon", "merged", "restored", "new_owner"
FROM_STORE, ABOVE_DURABLE, PACKED = 1, 2, 4
LAST = 2**64 - 1


def unpack_base(packed):
    runs, length, codec = struct.unpack("<HHB", packed[-5:])
    end = len(packed) - 5 - 4 * runs
    demand(end >= 0 and codec in (0, 1) and length == PAGE + 1, "a base has a bad trailer")
    rest, record, taken, reached = packed[:end], bytearray(length), 0, 0
    if codec:
        output = ctypes.create_string_buffer(length)
        size = lz4(rest, output, len(rest), length)
        demand(size >= 0, "a base is not LZ4")
        rest = ctypes.string_at(output, size)
    for first, words in struct.iter_unpack("<HH", packed[end:-5]):
        demand(
            reached <= first and first + words <= length // 8 and taken + 8 * words <= len(rest),
            "a base has a bad run",
        )
        record[8 * first : 8 * (first + words)] = rest[taken : taken + 8 * words]
        taken, reached = taken + 8 * words, first + words
    demand(len(rest) - taken == length % 8, "a base has bytes left over")
    record[length - length % 8 :] = rest[taken:]
    demand(record[0] == 0, "a base is not an image")
    return bytes(record[1:])


def decode_pages(data, asked_for_packed):
    """The fields to record of a `pages` response. Each base is [its fingerprint, the changes above
    it]."""
    at, flags, got, bases = 8, [], [], []
    while at < len(data):
        flags.append(data[at])
        if not data[at] & PACKED:
            page, base, at = data[at + 1 : at + 1 + PAGE], None, at + 1 + PAGE
        else:
            demand(asked_for_packed, "a packed page went to a read that had not asked")
            length, size = struct.unpack_from("<HH", data, at + 1)
            demand(length + 2 <= PAGE, "a packed page is longer than a plain one")
            end, page, at = (
                at + 3 + length,
                unpack_base(data[at + 5 : at + 5 + size]),
                at + 5 + size,
            )
            base = [fingerprint(page), 0]
            while at < end:
                size = data[at] | data[at + 1] << 8
                page, at = redo(page, data[at + 2 : at + 2 + size]), at + 2 + size
                base[1] += 1
            demand(at == end and len(page) == PAGE, "a packed page has a bad change")
        got.append(fingerprint(page))
        bases.append(base)
    demand(at == len(data), "a response ends within a page")
    return {"generation": int.from_bytes(data[:8], "little"), "flags": flags, "got": got} | (
        {"bases": bases} if any(bases) else {}
    )


def decode_page_list(data):
    generation, through, durable, unlisted = struct.unpack_from("<QQQB", data)
    listed = [page for (page,) in struct.iter_unpack("<Q", data[25:])]
    demand(not (unlisted and listed), "pages follow a reason for listing none")
    return {
        "generation": generation,
        "through": through,
        "durable": durable,
        "unlisted": UNLISTED[unlisted],
        "listed": listed,
    }


def frame_header(length, kind, flags, number, body_crc):
    header = struct.pack("<IBBQI", length, kind, flags, number, body_crc)
    return header + struct.pack("<I", crc32c(header))


def frame(kind, body, number=1, flags=0):
    return frame_header(len(body), kind, flags, number, crc32c(body)) + body


def parse_header(header):
    """The length, kind, id and body CRC of a response."""
    length, kind, flags, number, body_crc, header_crc = struct.unpack("<IBBQII", header)
    demand(header_crc == crc32c(header[:18]) and not flags, "a frame has a bad header")
    return length, kind, number, body_crc


def head_crc(first_line, headers):
    headers = {name.lower(): value for name, value in headers.items()}
    covered = sorted(
        name
        for name in headers
        if name == "location" or name.startswith("tidewell-") and name != "tidewell-head-crc32c"
    )
    text = "".join(
        f"{line}\n" for line in [first_line, *(f"{name}:{headers[name]}" for name in covered)]
    )
    return f"{crc32c(text.encode()):08x}"


def crc_headers(method, target, body):
    headers = {"tidewell-body-crc32c": f"{crc32c(body):08x}"}
    return headers | {"tidewell-head-crc32c": head_crc(f"{method} {target}", headers)}


def checked_body(reply, data, request_crc):
    """The content of an answer to a request that carried CRCs."""
    demand(
        reply.headers["tidewell-head-crc32c"]
        == head_crc(f"{reply.status} {request_crc}", reply.headers),
        "an answer's head has no right CRC",
    )
    crc = reply.headers["tidewell-body-crc32c"]
    if crc == "trailing":
        data, crc = data[:-8], data[-8:].decode()
    demand(crc == f"{crc32c(data):08x}", "an answer's body has no right CRC")
    return data


def named_version(urls):
    """The fields to record of the version that the last of a request's redirects named."""
    query = urllib.parse.parse_qs(urllib.parse.urlsplit(urls[-1]).query)
    return {"named_version": int(query["version"][0])} if "version" in query else {}


class Connection:
    """The binary protocol. A connection that is silent for `patience` seconds is given up."""

    def __init__(self, cluster, address, patience):
        self.cluster, self.address, self.patience, self.end = (
            cluster,
            address,
            patience,
            "disconnected",
        )
        self.waiting, self.ids, self.writer = {}, itertools.count(1), None
        self.unsent, self.heard = [GREETING], now()
        if cluster.token:
            self.send(TOKEN, cluster.token.encode())
        self.task = asyncio.create_task(self.receive())
        self.watchdog = asyncio.create_task(self.watch())

    def send(self, kind, body, flags=0):
        number = next(self.ids)
        data = frame(kind, body, number, flags)
        if not self.writer:
            self.unsent.append(data)
        elif not self.writer.is_closing():
            self.writer.write(data)
        return number

    async def call(self, kind, body, timeout, flags):
        number = self.send(kind, body, flags)
        answer = self.waiting[number] = asyncio.get_running_loop().create_future()
        timer = answer.get_loop().call_later(
            timeout, lambda: answer.done() or answer.set_result(("timeout", b""))
        )
        try:
            return await answer
        finally:
            timer.cancel()
            del self.waiting[number]

    async def receive(self):
        try:
            host, port = self.address.rsplit(":", 1)
            reader, self.writer = await asyncio.open_connection(
                host, port, ssl=self.cluster.tls, limit=1 << 22, local_addr=self.cluster.source
            )
            self.writer.write(b"".join(self.unsent))
            demand(await reader.readexactly(len(GREETING)) == GREETING, "the greeting differs")
            while True:
                length, kind, number, crc = parse_header(await reader.readexactly(HEADER_BYTES))
                body, self.heard = await reader.readexactly(length), now()
                demand(crc == crc32c(body), "a frame's body has a wrong CRC")
                if number in self.waiting and not self.waiting[number].done():
                    self.waiting[number].set_result((kind, body))
        except (OSError, EOFError, asyncio.CancelledError):
            pass
        except ValueError as error:
            self.cluster.complain(f"{self.address}: {error}")
        if self.writer:
            self.writer.transport.abort()
        for answer in self.waiting.values():
            if not answer.done():
                answer.set_result((self.end, b""))

    async def watch(self):
        while not self.task.done():
            await asyncio.sleep(0.25)
            if now() - self.heard > self.patience:
                self.end = "silent"
                self.task.cancel()
            elif now() - self.heard > 0.5:
                self.send(PING, b"")


class Cluster:
    def __init__(self, options, complain):
        """`complain(message)` is told of each answer whose CRCs are missing or wrong. No link
        garbles any."""
        self.complain = complain
        self.urls, self.connections, self.unreachable = options.url.split(","), {}, set()
        self.token = options.token_file and open(options.token_file).read().strip()
        self.tls = options.tls_ca and ssl.create_default_context(cafile=options.tls_ca)
        if self.tls:
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.source, self.patience = (options.source, 0), options.patience
        self.threads = concurrent.futures.ThreadPoolExecutor(64)
        self.preferred = random.choice(self.urls)

    def connection(self, address, lane):
        key = address, lane
        if key not in self.connections or self.connections[key].task.done():
            self.connections[key] = Connection(
                self, address, 60 if lane.startswith("stale") else self.patience
            )
        return self.connections[key]

    def request(self, method, url, body, timeout, urls=None):
        """Half of the requests carry CRCs, which are optional on loopback. Each URL that is tried
        is added to `urls`."""
        headers, has_crcs = (
            {"Content-Type": "application/json"},
            "/_emulator/" not in url and random.random() < 0.5,
        )
        body = body.encode() if isinstance(body, str) else body
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        for _ in range(50):  # as many as curl follows
            parts = urllib.parse.urlsplit(url)
            target = parts._replace(scheme="", netloc="").geturl()
            if urls is not None:
                urls.append(url)
            if has_crcs:
                headers |= crc_headers(method, target, body or b"")
            link = (
                http.client.HTTPSConnection(
                    parts.netloc, timeout=2, context=self.tls, source_address=self.source
                )
                if parts.scheme == "https"
                else http.client.HTTPConnection(parts.netloc, timeout=2, source_address=self.source)
            )
            try:
                link.connect()
                link.sock.settimeout(timeout)
                link.request(method, target, body, headers)
                reply = link.getresponse()
                data = reply.read()
                # A port that is bound to a source address can be shared with no other connection.
                # Thousands in TIME_WAIT would use the machine's up, and a reset leaves none.
                if link.sock:
                    link.sock.setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )
            except (OSError, http.client.HTTPException):
                return "disconnected", b""
            finally:
                link.close()
            try:
                data = (
                    checked_body(reply, data, headers["tidewell-head-crc32c"]) if has_crcs else data
                )
            except ValueError as error:
                self.complain(f"{method} {url}: {error}: {reply.status} {data[:200]}")
                return "disconnected", b""
            if reply.status < 300:
                return "ok", data
            if reply.status != 307:
                return json.loads(data)["code"] if data.startswith(
                    b'{"'
                ) else f"http_{reply.status}", data
            url = urllib.parse.urljoin(url, reply.headers["Location"])
        return "redirect_loop", b""

    async def http(self, method, path, body=None, timeout=25, base=None, urls=None):
        url = base or self.preferred
        code, data = await asyncio.get_running_loop().run_in_executor(
            self.threads,
            self.request,
            method,
            url + path,
            None if body is None else json.dumps(body),
            timeout,
            urls,
        )
        if code in ("disconnected", "unavailable") and url == self.preferred:
            self.preferred = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
        return code, data


def marks_of(state):
    return [
        state["generation"],
        state["ingested_lsn"],
        int(state["digest"], 16),
        state["durable_lsn"],
        int(state["durable_digest"], 16),
        state["horizon_lsn"],
    ]
