"""A flag beats the environment, and a `read` token allows only the commands that read.

TIDEWELL_TOKEN holds an `admin` token, as docs/operating/deployment.md has it. A deletion is then
run with --token-file and a `read` token. Next the variable's token is one that has expired, and the
user follows the error's advice to give --token-file. The control sets TIDEWELL_TOKEN_FILE instead."""

import time

from tls_cluster import CONTROL, Cluster, verdict


def check():
    with Cluster(22080) as cluster:

        def variable(lifetime):
            token = cluster.issue("shell", "admin", lifetime=lifetime)
            return (
                {"TIDEWELL_TOKEN_FILE": f"{cluster.dir}/shell.token"}
                if CONTROL
                else {"TIDEWELL_TOKEN": token}
            )

        cluster.launch()
        cluster.must("tenant", "create", "shop")
        cluster.issue("reader", "read", "shop")
        cluster.cli(
            "tenant",
            "delete",
            "shop",
            "--token-file",
            cluster.dir / "reader.token",
            **variable("1h"),
        )
        is_deleted = cluster.http("GET", "/v1/tenants/shop")[0] == 404
        expired = variable("1s")
        time.sleep(3)
        status, said = cluster.cli(
            "tenant", "list", "--token-file", cluster.dir / "admin.token", **expired
        )
    return is_deleted or status != 0, (
        f"a deletion with a read token's file was {'made' if is_deleted else 'refused'}; "
        f"with a valid token's file, `tenant list` {'said ' + repr(said) if status else 'worked'}"
    )


verdict(check)
