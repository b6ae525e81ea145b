"""The project's rig with a second store, which holds backups and the buckets made from them."""

import contextlib
import json
import os
import subprocess
import sys
import traceback

sys.path.insert(0, os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing/promise-check")

from directed_backup import start_vault
from directed_rig import (
    Tenant,
    cluster,
    content,
    http,
    keys_under,
    until,
    wipe_and_restart,
)
from rig import BIN

__all__ = ["CONTROL", "content", "finish", "started", "until", "url"]

CONTROL = "--control" in sys.argv


def url(prefix):
    return f"s3://tidewell/{prefix}"


class Site:
    def __init__(self, run):
        self.run, self.store, self.live_env = run, "s3://tidewell", {}
        self.vault = start_vault(run)
        self.vault_env = {"AWS_ENDPOINT_URL": self.vault}

    def spawn(self, *arguments, env=None):
        env = self.run.env | {"TIDEWELL_URL": self.run.urls} | (env or self.live_env)
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE}
        pipes["stderr"] = subprocess.STDOUT
        self.run.recorders.append(subprocess.Popen([BIN, *arguments], env=env, text=True, **pipes))
        return self.run.recorders[-1]

    def cli(self, *arguments, env=None, check=True):
        """Returns the exit status and the output."""
        process = self.spawn(*arguments, env=env)
        output = process.communicate(timeout=120)[0].strip()
        assert not (check and process.returncode), (arguments, output)
        return process.returncode, output

    def backup(self, prefix, check=True):
        return self.cli("backup", "--store", self.store, "--to", url(prefix), check=check)

    def adopt(self, prefix, *arguments, check=True):
        """Stops the cluster. If the adoption succeeds, it starts the new one with empty disks."""
        nodes = self.run.controllers + self.run.servers
        for node in nodes:
            node.kill()
        command = "init", "--adopt", "--store", url(prefix), *arguments
        status, output = self.cli(*command, env=self.vault_env, check=check)
        if status == 0:
            self.store, self.live_env = url(prefix), self.vault_env
            self.run.env["TIDEWELL_CLUSTER_ID"] = output.split()[-1]
            for server in self.run.servers:
                server.env |= self.vault_env
                server.command[server.command.index("--store") + 1] = self.store
            self.restart_with_empty_disks()
        return status, output

    def restart_with_empty_disks(self):
        wipe_and_restart(self.run, self.run.controllers + self.run.servers)
        self.run.fill_all()

    def tenant(self, name, create=True, **settings):
        return Tenant(self.run, name, create=create, **settings)

    def commit(self, name, version=0, pages=(1,), count=1):
        """Makes `count` durable commits, and returns the last LSN."""
        tenant = self.tenant(name, create=False)
        state = self.state(name)[1]
        tenant.mark = state["ingested_lsn"], int(state["digest"], 16)
        for _ in range(count):
            assert until(30, lambda: tenant.write(pages, version) == "ok")
            assert until(30, lambda: tenant.flush() == "ok")
        return tenant.mark[0]

    def state(self, path):
        """The first answer for /v1/tenants/PATH that is not a passing refusal."""
        answers = []

        def is_final():
            answers.append(http(self.run, "GET", f"/v1/tenants/{path}"))
            return answers[-1][0] in ("ok", "no_such_tenant", "corrupt")

        until(30, is_final)
        return answers[-1]

    def durable(self, name):
        code, state = self.state(name)
        return state["durable_lsn"] if code == "ok" else code

    def live_keys(self, prefix):
        return keys_under(self.run, prefix)

    # These stand in for the second store's own tools.
    def steer(self, method, path, body=None):
        code, data = self.run.cluster.request(method, f"{self.vault}/_emulator/{path}", body, 30)
        assert code == "ok", (method, path, data)
        return data

    def keys(self, prefix):
        keys = []
        while page := json.loads(
            self.steer("GET", f"objects?prefix={prefix}" + (f"&after={keys[-1]}" if keys else ""))
        ):
            keys += [it["key"] for it in page]
        return keys

    def copy(self, source, target):
        for key in self.keys(source + "/"):
            body = self.steer("GET", f"object?key={key}")
            self.steer("PUT", f"object?key={target}{key[len(source) :]}", body)

    def delete(self, keys):
        for key in keys:
            self.steer("DELETE", f"object?key={key}")


@contextlib.contextmanager
def started(port, *arguments):
    cluster.port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
    with cluster(*arguments) as run:
        # The judge of the first store would report the damage that these scripts do on purpose.
        run.bucket.violate = lambda rule, evidence: None
        yield Site(run)


def finish(test):
    """`test` returns whether it saw the bug, and what it saw."""
    try:
        is_broken, text = test()
    except Exception as why:
        traceback.print_exc()
        print(f"could not tell: {why!r}"[:400])
        sys.exit(2)
    print(("BUG: " if is_broken else "held: ") + text)
    sys.exit(int(is_broken))
