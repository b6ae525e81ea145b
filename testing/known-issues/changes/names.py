"""What the scripts about a name's kept states share."""


def do(cluster, words):
    done = cluster.cli("tenant", *words.split())
    print(words, "->", done.returncode, " ".join(done.stderr.split())[-250:], flush=True)
    return done


def ok(cluster, words):
    if do(cluster, words).returncode:
        raise RuntimeError(f"{words} failed")


def create(cluster, text):
    """Makes a tenant named t with one page, and returns its incarnation."""
    incarnation = cluster.must("PUT", "/v1/tenants/t", {})["incarnation"]
    cluster.write("t", 10, {0: text})
    return incarnation


def kept(cluster):
    return [it for name in cluster.must("GET", "/v1/deleted-tenants") for it in name["retired"]]


def text(cluster, name="t", lsn=10):
    return cluster.must("GET", f"/v1/tenants/{name}/pages/0?lsn={lsn}").rstrip(b"\0").decode()


def damage_head(cluster):
    cluster.object("PUT", cluster.keys("live/index/t/")[0], b"x" * 200)


def undelete_all(cluster):
    """The page of each state that can be brought back."""
    found = []
    for state in kept(cluster):
        cluster.post("t", "undelete", {"index": state["index"]})
        found.append(text(cluster))
        cluster.must("DELETE", "/v1/tenants/t")
    return found
