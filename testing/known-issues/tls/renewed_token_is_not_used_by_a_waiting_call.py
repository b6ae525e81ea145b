"""`Credentials::add` renews a token while the client runs.

`Tenant::flush` waits for the store, which is down for 10 s. Its token is renewed 3 s before it
expires. The control's first token outlasts the outage. This builds renewing_flush.rs with cargo."""

import hashlib
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from tls_cluster import CONTROL, SOURCE, Cluster, python_client, verdict

MANIFEST = f"""
[package]
name = "renewing_flush"
edition = "2024"
[[bin]]
name = "renewing_flush"
path = "{Path(__file__).resolve().with_name("renewing_flush.rs")}"
[dependencies]
tidewell-client.path = "{SOURCE}/crates/clients/client"
tokio = {{ version = "1", features = ["full"] }}
[profile.dev]
debug = false
incremental = false
[workspace]
"""


def build():
    cache = Path(
        tempfile.gettempdir(), "tidewell-renewing-" + hashlib.sha256(bytes(SOURCE)).hexdigest()[:12]
    )
    cache.mkdir(exist_ok=True)
    (cache / "Cargo.toml").write_text(MANIFEST)
    shutil.copyfile(SOURCE / "Cargo.lock", cache / "Cargo.lock")
    cargo = shutil.which("cargo") or Path.home() / ".cargo/bin/cargo"
    subprocess.run(
        [cargo, "build", "--offline", "--quiet", "--target-dir", "target"], cwd=cache, check=True
    )
    return cache / "target/debug/renewing_flush"


def check():
    program = build()
    with Cluster(22140) as cluster:
        cluster.launch()
        cluster.must("tenant", "create", "shop")
        python_client.Writer(cluster.tenant("shop")).append(python_client.patch(7, 0, b"hello"))
        cluster.set_store_down(True)
        cluster.issue("shop", "write", "shop", lifetime="1h" if CONTROL else "6s")
        command = [program, cluster.url, cluster.ca, cluster.dir / "shop.token", "shop"]
        client = cluster.processes["client"] = subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True
        )
        time.sleep(2)
        cluster.issue("shop", "write", "shop")
        time.sleep(8)
        cluster.set_store_down(False)
        said = client.communicate(timeout=90)[0].strip()
    assert said.startswith(("durable up to 1", "unauthorized")), said
    return said.startswith("unauthorized"), f"the flush ended with {said!r}"


verdict(check)
