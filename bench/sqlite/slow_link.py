"""A TCP proxy that delays what it carries, in a process of its own."""

import contextlib
import multiprocessing
import queue
import socket
import threading
import time


def serve(listener: socket.socket, target: tuple[str, int], delay_seconds: float) -> None:
    def receive(source: socket.socket, pieces: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 20):
                pieces.put((time.monotonic() + delay_seconds, piece))
        pieces.put(None)

    def send(sink: socket.socket, pieces: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            for due, piece in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    while True:
        near, far = listener.accept()[0], socket.create_connection(target)
        for source, sink in (near, far), (far, near):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pieces = queue.SimpleQueue()
            threading.Thread(target=receive, args=(source, pieces), daemon=True).start()
            threading.Thread(target=send, args=(sink, pieces), daemon=True).start()


def slow_link(cleanup: contextlib.ExitStack, round_trip_ms: float) -> tuple[str, str]:
    """Returns an address for a server to listen on, and one that leads there with the delay."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_server(("127.0.0.1", 0)) as spare:
        target, entrance = spare.getsockname(), listener.getsockname()
        spare.close()
        proxy = multiprocessing.get_context("fork").Process(target=serve, args=(listener, target, round_trip_ms / 2000))
        proxy.start()
    cleanup.callback(proxy.kill)
    return "{}:{}".format(*target), "{}:{}".format(*entrance)
