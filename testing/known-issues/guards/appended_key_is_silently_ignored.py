"""A key that was appended to token.pub is skipped without a word, in ordinary forms of that file.

The operator appends a new public key, as docs/operating/security.md says. If the old file lacks its last
newline, or the new one begins with a byte order mark, the process starts, and trusts only one of the keys.
A process that refuses such a file passes. With --control the two files are joined as they were written.
"""

from small_rig import *


def check():
    with Cluster(16440, servers=0) as cluster:
        cluster.run("token", "keys", "--dir", f"{cluster.dir}/new")
        tokens = [cluster.admin, cluster.run("token", "issue", "admin", "--dir", f"{cluster.dir}/new").strip()]
        old, new = (open(f"{folder}/token.pub").read() for folder in (cluster.keys, f"{cluster.dir}/new"))
        forms = {"no last newline": old.strip() + new, "mark first": "\ufeff" + old + new, "mark second": old + "\ufeff" + new}
        misread = {}
        for name, text in ({"plain": old + new} if CONTROL else forms).items():
            cluster.processes["c"].kill(), cluster.processes["c"].wait()
            with open(f"{cluster.keys}/token.pub", "w", encoding="utf-8") as file:
                file.write(text)
            try:
                cluster.start("c")
            except RuntimeError:
                assert not CONTROL
                continue
            statuses = [cluster.http("GET", "/metrics", token=token)[0] for token in tokens]
            if statuses != [200, 200]:
                misread[name] = statuses
        return bool(misread), f"forms that started and refused the old or the new key's token: {misread}"


verdict(check)
