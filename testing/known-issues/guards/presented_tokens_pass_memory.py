"""The rights that connections keep are in no budget, and take a server past --memory-mb.

700 connections each present the same 15,000 `read` tokens, as a pool that serves many tenants would. Both
numbers are within the documented limits. The connections then stay idle, and another tenant appends and reads.
With --control each connection presents one token 15,000 times.
"""

import threading

from small_rig import *

MEMORY_MB, CONNECTIONS, TOKENS = 500, int(os.environ.get("CONNECTIONS", 700)), 15_000


def check():
    with Cluster(16360, memory_mb=MEMORY_MB) as cluster:
        cluster.create("shop")
        sign, expiry, shop = signer(cluster), int(time.time()) + 3600, Client(cluster, "shop")
        tokens = [sign({"scope": "read", "tenant": f"t{n}", "exp": expiry}) for n in range(TOKENS)]
        frames = b"".join(frame(TOKEN, tokens[0 if CONTROL else n].encode(), n + 1) for n in range(TOKENS))
        last_answer, kept = frame(PING, b"", LAST)[6:14], []
        for n in range(CONNECTIONS):
            try:
                kept.append(client := Client(cluster, "shop", tokens[n]))
                sender = threading.Thread(target=client.socket.sendall, args=(frames + frame(PING, b"", LAST),))
                sender.start()
                tail = b""
                while last_answer not in tail and (data := client.socket.recv(1 << 20)):
                    tail = (tail + data)[-64:]
                sender.join()
            except (OSError, AssertionError):  # A server may refuse what it has no room for.
                break
        codes = [shop.append([entry(shop.mark[0] + 1, [patch(1, 0, b"x")])], 2000)[0] for _ in range(3)]
        peak = cluster.memory_mb()
        return peak > MEMORY_MB, (f"with {len(kept)} idle connections the server has {cluster.memory_mb(field='VmRSS')} MB "
                                  f"(peak {peak}) of --memory-mb {MEMORY_MB}; another tenant's appends got {codes}")


verdict(check)
