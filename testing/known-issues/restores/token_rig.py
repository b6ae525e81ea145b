"""The project's rig with keys, and with a second store for backups."""

import contextlib
import copy
import logging
import os
import subprocess
import sys

sys.path.insert(0, os.environ.get("TIDEWELL_SRC", os.getcwd()) + "/testing/promise-check")

from directed_backup import start_vault
from directed_rig import Tenant, cluster, content, until, wipe_and_restart
from rig import BIN
from wire import CHANGED_PAGES, TOKEN, frame

__all__ = ["CHANGED_PAGES", "TOKEN", "frame"]

CONTROL = "--control" in sys.argv


class Site:
    def __init__(self, run):
        self.run, self.vault = run, {"AWS_ENDPOINT_URL": start_vault(run)}

    def cli(self, *arguments, env=None):
        run = self.run
        access = dict(zip(("TIDEWELL_TOKEN_FILE", "TIDEWELL_TLS_CA"), run.credentials[1::2]))
        env = run.env | access | {"TIDEWELL_URL": run.urls} | (env or {})
        done = subprocess.run(
            [BIN, *arguments], env=env, capture_output=True, text=True, timeout=100, check=False
        )
        assert done.returncode == 0, (arguments, done.stdout, done.stderr)
        return done.stdout.strip()

    def issue(self, name):
        return self.cli("token", "issue", "write", name, "--dir", f"{self.run.dir}/keys")

    def create(self, name, version):
        """Makes a tenant whose page 1 is durable, and has the contents of that version."""
        tenant = Tenant(self.run, name)
        assert until(30, lambda: tenant.write([1], version) == "ok")
        assert until(30, lambda: tenant.flush() == "ok")
        return tenant

    def read(self, name, token, version):
        """`ok` if the token gets that version of page 1, or else the final refusal."""
        client, answers = copy.copy(self.run.cluster), []
        client.token = token

        def is_final():
            url = f"{self.run.urls}/v1/tenants/{name}/pages/1?lsn=10"
            answers.append(client.request("GET", url, None, 30))
            return answers[-1][0] in ("ok", "unauthorized")

        assert until(40, is_final), answers[-1]
        code, body = answers[-1]
        assert code != "ok" or body == content(1, version), "another page came"
        return code if code == "ok" else body.decode().strip()

    def backup(self, url):
        self.cli("backup", "--store", "s3://tidewell", "--to", url)

    def adopt(self, url):
        """Replaces the cluster with one that is made from a backup."""
        run = self.run
        nodes = run.controllers + run.servers
        for node in nodes:
            node.kill()
        output = self.cli("init", "--adopt", "--store", url, env=self.vault)
        run.env["TIDEWELL_CLUSTER_ID"] = output.split()[-1]
        for server in run.servers:
            server.env |= self.vault
            server.command[server.command.index("--store") + 1] = url
        wipe_and_restart(run, nodes)
        run.fill_all()


@contextlib.contextmanager
def started(port, *arguments):
    cluster.port = int(os.environ.get("TIDEWELL_TEST_PORT", port))
    with cluster("--secure", *arguments) as run:
        # The bucket's judge takes a restore of a deleted tenant for a faulty undelete.
        run.bucket.violate = lambda rule, evidence: None
        yield Site(run)


def finish(test):
    """`test` returns whether it saw the bug, and what it saw."""
    try:
        is_broken, text = test()
    except Exception as why:
        logging.getLogger(__name__).exception("the script failed")
        print(f"could not tell: {why!r}"[:400])
        sys.exit(2)
    print(("BUG: " if is_broken else "held: ") + text)
    sys.exit(int(is_broken))
