"""A relay whose connections share one slow link towards the store. Replies are not slowed."""

import contextlib
import socket
import threading
import time


class SlowLink:
    def __init__(self, target, bytes_per_second):
        self.target, self.rate, self.sent = target, bytes_per_second, 0
        self.lock, self.free_at = threading.Lock(), 0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.port = self.listener.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        # With large buffers, a request that was given up would still arrive whole.
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        self.listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", self.target))
                for ends in ((near, far, True), (far, near, False)):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, is_slow):
        with contextlib.suppress(OSError):
            while data := source.recv(32768):
                if is_slow:
                    with self.lock:
                        due = max(self.free_at, time.monotonic()) + len(data) / self.rate
                        self.free_at, self.sent = due, self.sent + len(data)
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
