"""One process of a cluster, with its directory and its own file system."""

import fcntl
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

from basics import now

FIFREEZE, FITHAW, EXT4_SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D


def shell(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, **options)


class Node:
    def __init__(self, run, name, command, ports=(), env=(), cores=None):
        self.run, self.name, self.command, self.ports, self.env, self.cores = (
            run,
            name,
            command,
            ports,
            dict(env),
            cores,
        )
        self.dir, self.number = f"{run.dir}/{name}", int(name[1:]) if name[1:].isdigit() else None
        self.process, self.busy, self.copies, self.mounted, self.paused, self.signals = (
            None,
            threading.Lock(),
            [],
            False,
            False,
            threading.RLock(),
        )
        self.hindered_until: list[list[float]] = []  # the end of each fault, which is set later

    def start(self, listen=True):
        with open(f"{self.dir}.log", "a") as log:
            print(f"--- started at {now():.3f}", file=log, flush=True)
            pinning = ["taskset", "-c", self.cores()] if self.cores else []
            self.process = subprocess.Popen(
                pinning + self.command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.run.env | self.env,
            )
        self.started, self.paused = now(), False
        self.run.wire()
        while (
            self.ports
            and self.process.poll() is None
            and now() < self.started + (2 if listen else 60)
        ):
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.ports[0] + 50)) == 0:
                    break
            time.sleep(0.02)
        if listen:
            self.run.wire(opened=self.ports)

    def signal(self, number):
        with self.signals:
            self.paused = number == signal.SIGSTOP
            if self.process:
                self.process.send_signal(number)

    def output(self):
        """What the present process has printed."""
        return open(f"{self.dir}.log", errors="replace").read().rsplit("--- started", 1)[1]

    def wait_until_ready(self):
        until = now() + 30
        while self.process.poll() is None and "\nready " not in self.output():
            if now() > until:
                return self.run.violate(
                    "a process was not ready within 30 s of its start", {"node": self.name}
                )
            time.sleep(0.01)

    def may_end(self):
        """etcd's own deaths are not judged, and a server that starts with a clock far off is
        documented to exit."""
        last = "".join(open(f"{self.dir}.log", errors="replace").readlines()[-1:])
        return (
            self in self.run.etcd
            or last.startswith("tidewell: ")
            and "RequestTimeTooSkewed" in last
        )

    def kill(self, wait=True):
        self.run.measure_memory(self)
        process, self.process = self.process, None
        if process:
            if process.poll() is not None and not self.may_end():
                self.run.violate(
                    "a process ended by itself", {"node": self.name, "status": process.returncode}
                )
            process.kill()
            self.run.wire(closed=self.ports)
            wait and process.wait()

    def terminate(self):
        time.sleep(max(0, self.started + 1 - now()))
        self.run.measure_memory(self)
        process, self.process, began = self.process, None, now()
        if not process:
            return
        process.terminate()
        try:
            status = process.wait(40)
            is_hindered = self.run.store.paused or any(it[0] > began for it in self.hindered_until)
            expected = int(is_hindered and "stopped without saving" in self.output())
            if status != expected and not self.may_end():
                self.run.violate(
                    f"a process did not exit with {expected} on SIGTERM",
                    {"node": self.name, "status": process.returncode},
                )
        except subprocess.TimeoutExpired:
            self.run.violate("a process did not end within 40 s of SIGTERM", {"node": self.name})
            process.kill(), process.wait()
        self.run.highest("seconds from SIGTERM to exit", now() - began)
        self.run.wire(closed=self.ports)

    def mount(self, megabytes=None):
        if megabytes:
            os.makedirs(self.dir)
            (
                shell("truncate", "-s", f"{megabytes}M", f"{self.dir}.img"),
                shell("mkfs.ext4", "-q", "-m0", "-N60000", f"{self.dir}.img"),
            )
        self.mounted = shell("mount", "-o", "loop", f"{self.dir}.img", self.dir).returncode == 0
        assert self.mounted or megabytes, f"{self.dir} could not be mounted again"
        shell("rm", "-f", f"{self.dir}/ballast")  # a power cut may have brought it back

    def unmount(self):
        for _ in range(100):
            if shell("umount", self.dir).returncode == 0:
                return
            time.sleep(0.1)
        raise OSError(f"{self.dir} is busy")

    def ioctl(self, request, flag=0):
        assert os.path.ismount(self.dir), "this would strike the machine's own file system"
        descriptor = os.open(self.dir, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", flag))
        finally:
            os.close(descriptor)

    def wipe(self, then=None):
        shutil.rmtree(f"{self.dir}/data", ignore_errors=True)
        if then:
            shell("cp", "-a", then, f"{self.dir}/data")

    def copy(self):
        with self.run.copying:
            self.copies.append(f"{self.dir}-copy-{now():.3f}")
            shell("cp", "-a", f"{self.dir}/data", self.copies[-1])
            if len(self.copies) > (1 if self.name[0] == "s" else 4):
                shutil.rmtree(
                    self.copies.pop(random.randrange(len(self.copies) - 1)), ignore_errors=True
                )
