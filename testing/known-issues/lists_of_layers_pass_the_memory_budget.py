"""An administrator's large HTTP answers are in no budget.

The store is down, so that WAL takes most of the memory, as it may. 800 connections then each ask for a list of 4,000
layers, and are slow to take it. The control asks for the newest 40.
"""

import random
import resource
import socket
import time

from loaded_server import HTTP_PORT, entry, image, one_server
from scenario import CONTROL, finish

BUDGET_MB, CONNECTIONS, NAME = 2000, 800, "customer-" + "0" * 48 + "-main"


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
    with one_server(memory_mb=BUDGET_MB) as server:
        listed = server.create(NAME, layer_bytes=1)
        writers = [server.create(f"w{n}") for n in range(16)]
        listed.append(entry(2**60, [image(2**40 + page, b"abc") for page in range(8000)]))
        listed.flush()
        server.set_store(down=True)
        pages = [image(page, random.randbytes(8192)) for page in range(500)]
        deadline = time.monotonic() + 40
        while (
            time.monotonic() < deadline
            and server.metrics()["log_memory_bytes"] < 0.66e6 * BUDGET_MB
        ):
            for writer in writers:
                writer.try_append([entry(writer.mark[0] + 1, pages)], 0)
        before, connections = server.peak_mb(), []
        for _ in range(CONNECTIONS):
            connections.append(connection := socket.socket())
            # As on an ordinary link. With loopback's packets, the kernel would take the whole answer.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            connection.settimeout(20)
            connection.connect(("127.0.0.1", HTTP_PORT))
            connection.sendall(
                f"GET /v1/tenants/{NAME}/layers?newest={40 if CONTROL else 4000} HTTP/1.1\r\n"
                "Host: 127.0.0.1\r\n\r\n".encode()
            )
        answered = 0
        for connection in connections:
            try:
                answered += connection.recv(12) == b"HTTP/1.1 200"
            except OSError:
                pass
        peak = server.peak_mb()
        return (
            peak > BUDGET_MB,
            f"with {answered} answers on their way the server's peak rose from {before} to {peak} MB of {BUDGET_MB}",
        )


finish(check)
