"""A restore whose source refuses its layers ends, and leaves the old tenant served.

A gateway before the backup answers 403 InvalidObjectState to the download of a layer, as S3 does for an
archived object. Listings and indexes pass. With --control it answers 404 NoSuchKey instead.
"""

import http.client
import http.server
import subprocess
import threading
import time

from directed_rig import content
from rig import BIN
from scenario import CONTROL, FIRST_PORT, LIVE, Cluster, Tenant, cluster, finish

VAULT = f"{LIVE}/vault"
STORE_PORT, GATEWAY_PORT = FIRST_PORT + 50, FIRST_PORT + 99
WATCHED_SECONDS = 90


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if "/vault/objects/" in self.path.partition("?")[0]:
            status, code = (404, "NoSuchKey") if CONTROL else (403, "InvalidObjectState")
            body = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
            headers = [("x-amz-request-id", "1"), ("Content-Length", str(len(body)))]
        else:
            store = http.client.HTTPConnection("127.0.0.1", STORE_PORT, timeout=30)
            store.request(self.command, self.path, headers=dict(self.headers))
            reply = store.getresponse()
            status, headers, body = reply.status, reply.getheaders(), reply.read()
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body * (self.command == "GET"))

    do_HEAD = do_GET


def put_the_gateway_before_the_backup(run: Cluster) -> None:
    own = {name: value for name, value in run.env.items() if name.startswith("AWS_")}
    own["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{GATEWAY_PORT}"
    run.servers[0].env |= {f"TIDEWELL_BACKUP_{name}": value for name, value in own.items()}


def check() -> tuple[bool, str]:
    with cluster(prepare=put_the_gateway_before_the_backup) as run:
        gateway = http.server.ThreadingHTTPServer(("127.0.0.1", GATEWAY_PORT), Gateway)
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        Tenant(run, "shop").fill(300)
        run.cli("backup", "--store", LIVE, "--to", VAULT)

        command = [BIN, "tenant", "restore", "shop", "--from", VAULT]
        restore = subprocess.Popen(
            [*command, "--url", run.urls], env=run.env, stdin=subprocess.DEVNULL
        )
        try:
            began, down = time.monotonic(), 0.0
            while (asked := time.monotonic()) < began + WATCHED_SECONDS and restore.poll() is None:
                read = f"{run.urls}/v1/tenants/shop/pages/0?lsn=10"
                is_served = run.cluster.request("GET", read, None, 1) == ("ok", content(0))
                time.sleep(0.2)
                down += 0 if is_served else time.monotonic() - asked
            status = restore.poll()
        finally:
            restore.kill()
        assert status != 0, "the restore succeeded"
        return down > 60, (
            f"the tenant went unanswered for {down:.0f} s of {asked - began:.0f}, and the command "
            + ("is still running" if status is None else f"exited with {status}")
        )


finish(check)
