"""A client of Tidewell's binary protocol, in the standard library alone.

It follows docs/protocol.md, and "rule N" is that document's list of what a client must do. To stay
short it has one request in flight at a time, and its writer keeps no watch waiting (rule 9): it
sends lost log again only when it is next called.

    python3 tidewell.py http://127.0.0.1:7400 shop

That creates the tenant, so on a cluster with keys TIDEWELL_TOKEN must be an administrator's.
TIDEWELL_TLS_CA names the authorities to trust.
"""

import contextlib
import functools
import http.client
import json
import os
import random
import socket
import ssl
import struct
import sys
import threading
import time
import urllib.parse
import weakref
from collections import namedtuple
from collections.abc import Callable

from checksums import (
    ECHO_CRC,
    EQUAL_ECHOES,
    Garbled,
    echo_differs,
    encode_frame,
    receive_frame,
    request_headers,
    verify_answer,
)
from xxh3 import xxh3_64

PAGE_BYTES = 8192
MAX_APPEND_BYTES = 64 << 20
DATED = 1 << 31  # In the count of an entry that has a time.
LATEST_UNIX_MS = 253_402_300_799_999
GREETING = b"TIDEWELL" + struct.pack("<I", 2)
READ, APPEND, FLUSH, WATCH, TOKEN, REFUSED = 0x02, 0x03, 0x04, 0x05, 0x06, 0xFF
CLUSTER = 0x0A
ABOVE_DURABLE = 0b10
WAIT_MS = 2000
SILENCE_SECONDS = WAIT_MS / 1000 + 10
HTTP_SECONDS = 30
ATTEMPT_SECONDS = 0.25  # How long each address of a name gets at first.
LOOKUP_SECONDS = 2  # How long a silent controller at first keeps a known route from being tried again.
SLOWEST_BYTES_PER_SECOND = 32_000  # Rule 8.
SEND_BYTES = 64 << 10  # The timeout is for a whole `sendall`, so a frame is sent in pieces.
CODES = {
    1: "not_yet_ingested",
    2: "unavailable",
    3: "overloaded",
    4: "moved",
    5: "below_horizon",
    6: "no_such_tenant",
    7: "conflict",
    8: "invalid",
    9: "unauthorized",
    10: "corrupt",
    11: "rate_limited",
    12: "full",
}
RETRYABLE = ("not_yet_ingested", "unavailable", "overloaded", "moved", "rate_limited")
FINAL = tuple(code for code in CODES.values() if code not in RETRYABLE)

Mark = namedtuple("Mark", "lsn digest")
Marks = namedtuple("Marks", "generation ingested durable horizon")
Found = namedtuple("Found", "lsn generation exact")


def connect(address: tuple[str, int], timeout: float, _source: None = None) -> socket.socket:
    """Connects to a host, without waiting long for a silent address if another one answers."""
    if len(socket.getaddrinfo(*address, type=socket.SOCK_STREAM)) > 1:
        with contextlib.suppress(OSError):
            stream = socket.create_connection(address, ATTEMPT_SECONDS)
            stream.settimeout(timeout)
            return stream
    return socket.create_connection(address, timeout)


class Refused(Exception):
    """An error of the protocol. A `conflict` has the server's `marks`."""

    def __init__(self, code, message, marks=None):
        super().__init__(f"{code}: {message}")
        self.code, self.marks = code, marks


def image(page, data):
    return _change(page, b"\x00" + data)


def patch(page, offset, data):
    return _change(page, struct.pack("<BH", 1, offset) + data)


def add(page, offset, value):
    return _change(page, struct.pack("<BHQ", 2, offset, value))


def shift(page, offset, data):
    return _change(page, struct.pack("<BH", 3, offset) + data)


def _change(page, record):
    return struct.pack("<QH", page, len(record)) + record


def _entry(lsn, changes, unix_ms):
    """Refuses what no server would take, since such an entry would block all that follow it."""
    if not changes or not all(map(_is_well_formed, changes)):
        raise Refused("invalid", "an entry needs at least one change, and each must fit its page")
    if unix_ms is None:
        head = struct.pack("<QI", lsn, len(changes))
    elif 0 <= unix_ms <= LATEST_UNIX_MS:
        head = struct.pack("<QIQ", lsn, DATED + len(changes), int(unix_ms))
    else:
        raise Refused("invalid", f"{unix_ms} is not a time in milliseconds since 1970")
    entry = head + b"".join(changes)
    if len(entry) > MAX_APPEND_BYTES:
        raise Refused("invalid", f"an entry may have {MAX_APPEND_BYTES} bytes, not {len(entry)}")
    return entry


def _is_well_formed(change):
    def number(start: int, end: int) -> int:
        return int.from_bytes(change[start:end], "little")

    page, length, kind = number(0, 8), number(8, 10), number(10, 11)
    fits = length >= 3 and number(11, 13) + length - 3 <= PAGE_BYTES
    by_kind = {
        0: length == 1 + PAGE_BYTES,  # An image.
        1: fits,  # A patch.
        2: fits and length == 11,  # An add.
        3: fits,  # A shift.
        4: length == 9 and number(11, 19) >= page,  # A drop.
    }
    return len(change) == 10 + length and by_kind.get(kind, False)


def _marks(body):
    generation, *marks, horizon = struct.unpack_from("<6Q", body)
    return Marks(generation, Mark(*marks[:2]), Mark(*marks[2:]), horizon)


def _own_lock(shared: "Tenant | Writer") -> contextlib.AbstractContextManager:
    """A forked process cannot use its parent's lock, which another thread may have held."""
    return shared._locks.setdefault(os.getpid(), threading.RLock())


def _in_turn(method: Callable) -> Callable:
    """Lets one thread at a time use a tenant's connection, or a writer."""

    @functools.wraps(method)
    def locked(self: "Tenant | Writer", *arguments: object, **options: object) -> object:
        with _own_lock(self):
            return method(self, *arguments, **options)

    return locked


class Tenant:
    """One tenant, wherever it is served. Requests are retried for `patience` seconds.

    `authorities` is a file of certificates, which is read again after a failure. With that or an
    https:// controller, nothing is sent without TLS. To renew the token, set `token`.
    Threads that share it take turns, and a forked process makes a connection of its own.
    """

    def __init__(self, controller, name, create=False, token=None, authorities=None, patience=60):
        self.token, self.tls = token, ssl.create_default_context(cafile=authorities)
        self.url, self.name, self.patience = f"{controller}/v1/tenants/{name}", name, patience
        self.needs_tls = bool(authorities) or urllib.parse.urlsplit(controller).scheme == "https"
        self.route = self.socket = None
        self.authorities, self.last_id = authorities, 0
        self.unanswered_bytes = 0  # The size of the last request, if it timed out.
        self.answered_in = 0  # The highest generation in which a server has answered.
        self._locks = {}  # By process.
        self._lookup_seconds = LOOKUP_SECONDS  # The limit of the call whose turn it is.
        self._last_lookup_seconds = 0  # How long the last answered lookup took.
        self._connected_in = None  # The process that has opened the socket.
        if create:
            self._create()
        self.retry(self._look_up)

    @property
    def token(self) -> str:
        return self._token

    @token.setter
    def token(self, text: str) -> None:
        text = text and text.strip()
        if text and not (text.isascii() and text.isprintable()):  # http.client would quote it.
            raise Refused("invalid", "the token has a character that no token has")
        self._token = text

    def marks(self):
        return self.retry(lambda: _marks(self.call(WATCH, bytes(8), wait_ms=0)))

    def read(self, lsn, *pages, generation=None):
        """Up to 256 pages at `lsn`. Pass the `generation` that the position came with, if any."""
        if generation and generation < self.route["incarnation"]:
            raise Refused("no_such_tenant", "the position is from an earlier tenant of this name")

        def attempt():
            request = struct.pack(f"<{1 + len(pages)}Q", lsn, *pages)
            body = self.call(READ, request, lowest_generation=generation or 0)
            starts = range(8, len(body), 1 + PAGE_BYTES)
            if not generation and any(body[at] & ABOVE_DURABLE for at in starts):
                self._confirm_owner()
            return [body[at + 1 : at + 1 + PAGE_BYTES] for at in starts]

        return self.retry(attempt)

    def lsn_at(self, unix_ms):
        """The last entry dated at or before a time. Read it with the `generation` that comes with it."""

        def attempt():
            target = f"incarnation={self.route['incarnation']}&generation={self._generation()}"
            if "cluster" in self.route:
                target += f"&cluster={self.route['cluster']}"
            found = self._http("GET", f"{self.url}/lsn-at?unix_ms={int(unix_ms)}&{target}")
            self.answered_in = max(self.answered_in, found["generation"])
            return Found(found["lsn"], found["generation"], found["exact"])

        return self.retry(attempt)

    @_in_turn
    def call(self, kind, rest, wait_ms=WAIT_MS, lowest_generation=0):
        """Makes one request, once, and returns the body of the response."""
        generation = max(self._generation(), lowest_generation)
        target = struct.pack("<QQI", self.route["incarnation"], generation, wait_ms)
        request = kind, bytes([len(self.name)]) + self.name.encode() + target + rest
        kind, body = self._exchange(*request)
        if kind == REFUSED and CODES.get(body[0]) == "unauthorized" and self.token:
            kind, body = self._exchange(TOKEN, self.token.encode())
            if kind != REFUSED:
                kind, body = self._exchange(*request)
        if self.unanswered_bytes:  # The grace was for this request alone.
            self.unanswered_bytes = 0
            self.socket.settimeout(SILENCE_SECONDS)
        refusal = None
        if kind == REFUSED:
            code, has_marks, body = CODES.get(body[0], "unavailable"), body[1], body[2:]
            if code == "no_such_tenant":  # Rule 3: the next lookup tells whether that is so.
                raise Refused("moved", body.decode())
            if not has_marks:
                raise Refused(code, body.decode())
            refusal = Refused(code, body[48:].decode(), _marks(body))
        (answered_in,) = struct.unpack_from("<Q", body)
        if answered_in < generation:
            raise Refused("moved", "a replaced owner answered")
        self.answered_in = answered_in
        if refusal:
            raise refusal
        return body

    def close(self):
        if self.socket:
            self.stream.close()
            self.socket.close()
            self.socket = None

    def _generation(self) -> int:
        """Rule 1."""
        return max(self.answered_in, self.route["generation"])

    def _confirm_owner(self) -> None:
        """Rule 2."""
        self._look_up()
        if self.route.get("unconfirmed") or self.route["generation"] > self.answered_in:
            raise Refused("moved", "the server that answered may have been replaced")

    def _create(self, refused_version: object = None) -> None:
        """Every attempt names the same version of the name, so none can undo a later deletion."""
        found = self.retry(lambda: self._http("GET", f"{self.url}/version?for_creation=true"))
        named = {key: found[key] for key in ("version", "etag", "cluster", "ticket") if key in found}
        version, attempts = named.get("version", named.get("etag")), 0

        def attempt() -> None:
            nonlocal attempts
            attempts += 1
            self._http("PUT", f"{self.url}?{urllib.parse.urlencode(named)}")

        try:
            self.retry(attempt)
        except Refused as error:
            if error.code in FINAL and attempts > 1:
                raise Refused("unavailable", f"{error}; an earlier attempt may have succeeded") from None
            if error.code != "conflict" or version == refused_version:
                raise
            self._create(version)  # Another change may have taken that version.

    def _connect(self):
        host, port = self.route["address"].rsplit(":", 1)
        # With one request at a time, a timeout does the work of rule 8's pings.
        stream = connect((host.strip("[]"), int(port)), SILENCE_SECONDS)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.needs_tls or self.route["url"].startswith("https://"):
            stream = self.tls.wrap_socket(stream, server_hostname=host.strip("[]"))
        self.socket, self.stream = stream, stream.makefile("rb", buffering=0)
        self._connected_in = os.getpid()
        self.socket.sendall(GREETING)
        if self._receive(len(GREETING)) != GREETING:
            raise ConnectionError("the server's greeting differs")
        # Buffers on a slow path may have held that request for longer than the timeout.
        grace = min(self.unanswered_bytes / SLOWEST_BYTES_PER_SECOND, self.patience)
        stream.settimeout(SILENCE_SECONDS + grace)
        if "cluster" in self.route:  # A server of another cluster closes the connection.
            self._exchange(CLUSTER, int(self.route["cluster"], 16).to_bytes(16, "little"))

    def _exchange(self, kind, body):
        try:
            if self._connected_in != os.getpid():  # Two processes would read each other's answers.
                self.close()
            if not self.socket:
                self._connect()
            self.last_id += 1
            frame = encode_frame(kind, self.last_id, body)
            for start in range(0, len(frame), SEND_BYTES):
                self.socket.sendall(frame[start : start + SEND_BYTES])
            kind, answered, body = receive_frame(self._receive)
            if answered == 0:  # The server says why it is closing, such as for a garbled request.
                raise ConnectionError(body[2:].decode())
            if answered != self.last_id:
                raise ConnectionError("the answer is another request's")
            return kind, body
        except BaseException as error:
            self.close()  # After Ctrl-C too: what is left of this answer must not pass for the next.
            if isinstance(error, socket.timeout):
                self.unanswered_bytes = len(body)
            raise

    def _receive(self, count):
        """A buffered reader would have a lock, which a forked process could find held for ever."""
        data = bytearray()
        while len(data) < count:
            piece = self.stream.read(min(count - len(data), SEND_BYTES))
            if not piece:
                raise ConnectionError("the server closed the connection")
            data += piece
        return bytes(data)

    def _look_up(self):
        began = time.monotonic()
        cluster = self.route and self.route.get("cluster")  # Rule 3.
        try:
            route = self._http("GET", f"{self.url}/route" + (f"?cluster={cluster}" if cluster else ""))
        except socket.timeout:
            self._lookup_seconds *= 2  # The controller may only be slow.
            raise
        self._last_lookup_seconds = time.monotonic() - began
        if cluster and route.get("cluster", cluster) != cluster:
            raise Refused("unavailable", "the controller is now another cluster's")
        ours = self.route["incarnation"] if self.route else 0
        if route["incarnation"] != ours:  # Rule 3.
            if route.get("unconfirmed") or route["incarnation"] < ours:
                raise Refused("unavailable", "the controller's records may be old")
            if ours:
                raise Refused("no_such_tenant", "the name is now another tenant's")
        if self.route and route["address"] != self.route["address"]:
            self.close()
        self.route = route

    def _http(self, method, url):
        """Equal echoes show a reverse proxy, not garbling. A redirect gets CRCs of its own."""
        scheme, host, path, query, _ = urllib.parse.urlsplit(url)
        target = f"{path}?{query}" if query else path
        headers = {"Host": host, **request_headers(method, target)}
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        timeout = HTTP_SECONDS
        if self.route and path.endswith("/route"):
            timeout = min(timeout, self._lookup_seconds)
        if scheme == "https":
            connection = http.client.HTTPSConnection(host, timeout=timeout, context=self.tls)
        elif self.needs_tls:
            raise Refused("invalid", f"with TLS, {scheme}://{host} must start with https://")
        else:
            connection = http.client.HTTPConnection(host, timeout=timeout)
        connection._create_connection = connect
        echoes = set()
        for _ in range(EQUAL_ECHOES):
            with contextlib.closing(connection):  # The next request opens it again.
                connection.request(method, target, headers=headers)
                answer = connection.getresponse()
                body = verify_answer(headers, answer.status, answer.headers, answer.read())
            echo = answer.headers.get(ECHO_CRC)
            if not echo_differs(answer.status, echo, host, headers.get("Authorization", "")):
                break
            echoes.add(echo)
        else:
            if len(echoes) > 1:
                raise Garbled()
        if answer.status == 307:
            return self._http(method, urllib.parse.urljoin(url, answer.headers["Location"]))
        body = json.loads(body)
        if answer.status >= 400:
            raise Refused(body["code"], body["message"])
        return body

    def retry(self, attempt):
        """Rule 7. If the controller is down too, the route that we have is tried again.

        Other threads have their turns between two attempts, since this call may be waiting for theirs.
        """
        deadline = time.monotonic() + self.patience
        steps, lookup_seconds = [attempt], max(LOOKUP_SECONDS, 2 * self._last_lookup_seconds)
        while True:
            with _own_lock(self):
                self._lookup_seconds = lookup_seconds
                for step in steps:
                    try:
                        result = step()
                        if step is attempt:
                            return result
                    except (OSError, http.client.HTTPException, Refused) as error:
                        final = isinstance(error, Refused) and error.code in FINAL
                        if final or (step is attempt and time.monotonic() > deadline):
                            self.close()
                            raise
                lookup_seconds = self._lookup_seconds
                self.close()
                if self.authorities:
                    with contextlib.suppress(OSError):
                        self.tls = ssl.create_default_context(cafile=self.authorities)
            time.sleep(random.uniform(0.02, 0.1))
            steps = [self._look_up, attempt] if self.route else [attempt]


class Writer:
    """The tenant's one writer. It keeps what is not durable, and resends what a server lost."""

    def __init__(self, tenant):
        self.tenant = tenant
        self.unsaved = []  # Rule 4: each entry above `durable`, and the mark at its end.
        self.durable = self.sent = tenant.retry(self._inherit)
        self._pending = None  # The changes of the last append, until its fate is known.
        self._author = None  # The thread that made the last append.
        self._unreported = weakref.WeakKeyDictionary()  # By thread: its changes in doubt, and their LSN.
        self._locks = {}  # By process.
        self._is_unanswered = False  # Whether a copy of the last append may still be on its way.

    @property
    def in_doubt(self) -> "tuple[bytes, ...] | None":
        """The changes of an append that raised and may have been applied. This thread's come first."""
        return self._unreported.get(threading.current_thread(), (self._pending,))[0]

    @_in_turn
    def append(self, *changes, unix_ms=None):
        """Adds an entry, and returns its position once it can be read. It is not saved yet.

        `unix_ms` is the entry's time. Without one, the server dates the entry.

        If this raises and leaves `in_doubt` set, those changes may have been applied, and the next
        call sends them again first. If that is an append of the same changes, it is taken for a repeat.
        If threads share the writer, the repeat must come from the thread whose append raised.
        """
        thread = threading.current_thread()
        is_settled = self._pending is None or self._author is not thread
        if is_settled and thread in self._unreported and changes == self.in_doubt:
            return self._unreported.pop(thread)[1]  # Another thread's call has sent it.
        if changes != self._pending:
            self._settle()
        lsn = self._append(changes, unix_ms)
        for told in self._author, thread:
            self._unreported.pop(told, None)
        return lsn

    def _append(self, changes: "tuple[bytes, ...]", unix_ms: "int | None" = None) -> int:
        may_have_arrived = changes == self._pending
        if not may_have_arrived:
            last = self._last()
            entry = _entry(last.lsn + 1, changes, unix_ms)
            mark = Mark(last.lsn + 1, xxh3_64(entry, last.digest))
            self._author = threading.current_thread()
            self._pending, self._is_unanswered = changes, False
            self.unsaved += [(mark, entry)]
            self._unreported[self._author] = changes, mark.lsn

        def attempt():
            nonlocal may_have_arrived
            is_repeat, may_have_arrived = may_have_arrived, True
            was_unanswered, self._is_unanswered = self._is_unanswered, True
            try:
                self._send()
            except Refused as error:
                if error.code == "invalid" and is_repeat:  # Only this copy may be garbled.
                    if self._send_again():
                        return
                self._is_unanswered = was_unanswered
                if error.code in ("overloaded", "rate_limited"):  # Nothing changed.
                    may_have_arrived = is_repeat
                is_settled = error.code == "full" and not was_unanswered
                if is_settled or (error.code in ("invalid", "unauthorized") and not is_repeat):
                    self._drop()  # It was not applied, and must not go with the next.
                raise

        self.tenant.retry(attempt)
        lsn, self._pending = self._last().lsn, None
        return lsn

    @_in_turn
    def flush(self):
        """Returns once every entry is durable."""

        def attempt():
            while self.unsaved:
                self._send()
                self._ask(FLUSH, struct.pack("<QQ", *self._last()))

        self._settle()
        self.tenant.retry(attempt)

    def _settle(self):
        if self._pending is not None:
            self._append(self._pending)
        self._unreported.pop(threading.current_thread(), None)

    def _drop(self):
        self._unreported.pop(self._author, None)
        self.unsaved, self._pending = self.unsaved[:-1], None  # Ctrl-C must not part these.

    def _last(self):
        return self.unsaved[-1][0] if self.unsaved else self.durable

    def _inherit(self):
        """Rule 6."""
        marks = _marks(self.tenant.call(WATCH, bytes(8), wait_ms=0))
        if marks.ingested != marks.durable:
            try:
                self.tenant.call(FLUSH, struct.pack("<QQ", *marks.ingested))
            except Refused as error:
                if error.code == "conflict":
                    raise Refused("unavailable", "the inherited log was lost meanwhile") from None
                raise
        return marks.ingested

    def _send(self):
        while self.sent != self._last():
            end, entry = next(it for it in self.unsaved if it[0].lsn > self.sent.lsn)
            self._ask(APPEND, struct.pack("<QQQ", *self.sent, end.digest) + entry)

    def _send_again(self):
        """Whether the server has the log after one more try. An earlier copy may be on its way yet."""
        try:
            self._send()
        except Refused as error:
            if error.code != "invalid":
                raise
            self._ask(WATCH, bytes(8), wait_ms=0)
        return self.sent == self._last()

    def _ask(self, kind, rest, wait_ms=WAIT_MS):
        """Makes a request, and believes the marks that come back only if they are ours (rule 5)."""
        try:
            marks = _marks(self.tenant.call(kind, rest, wait_ms))
        except Refused as error:
            if not error.marks:
                raise
            marks = error.marks
        ours = [self.durable] + [mark for mark, _ in self.unsaved]
        if marks.durable not in ours or marks.ingested not in ours:
            self.tenant._confirm_owner()
            raise Refused("conflict", "the tenant has a second writer", marks)
        self.durable, self.sent = marks.durable, marks.ingested
        self.unsaved = [(mark, entry) for mark, entry in self.unsaved if mark.lsn > marks.durable.lsn]


if __name__ == "__main__":
    token, authorities = (os.environ.get(f"TIDEWELL_{it}", "").strip() or None for it in ("TOKEN", "TLS_CA"))
    shop = Tenant(*sys.argv[1:3], create=True, token=token, authorities=authorities)
    writer = Writer(shop)
    first = writer.append(patch(7, 0, b"hello"))
    second = writer.append(shift(7, 0, b"> "))
    writer.flush()
    for position in (first, second):
        (page,) = shop.read(position, 7)
        print(f"page 7 at {position}:", page.rstrip(b"\0").decode())
