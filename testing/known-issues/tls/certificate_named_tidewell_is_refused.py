"""A certificate from `tidewell token certificate NAME HOST` works for every client. NAME names its files.

The name is `tidewell`. The control's is `cluster`."""

from tls_cluster import CONTROL, Cluster, verdict


def check():
    with Cluster(22020) as cluster:
        cluster.certify("s0", name="cluster" if CONTROL else "tidewell")
        cluster.launch()
        cluster.must("tenant", "create", "shop")
        cluster.must("append", "shop", "--page", 7, "--patch", "hello")
        python, (_, curl) = (
            cluster.read_with_python("shop"),
            cluster.curl("/v1/tenants/shop/pages/7?lsn=1"),
        )
    return (python, curl) != ("hello", "hello"), f"Python got {python!r}, and curl {curl!r}"


verdict(check)
