"""On a connection with several tokens, one tenant's requests use up another tenant's share.

One connection presents a token for `shop` and then one for `greedy`, as a program with many databases
does. `greedy` keeps as many watches and early reads waiting on it as the server admits. `shop` has nothing
waiting, and uses a connection of its own. Its flushes and its waiting reads are all refused as `overloaded`.
With --control the connection presents the two tokens in the other order.
"""

import threading

from small_rig import *

REQUESTS = 6000


def check():
    with Cluster(16300) as cluster:
        cluster.create("shop"), cluster.create("greedy")
        if CONTROL:
            greedy = Client(cluster, "greedy")
            Client(cluster, "shop", beside=greedy)
        else:
            greedy = Client(cluster, "greedy", beside=Client(cluster, "shop"))
        threading.Thread(target=lambda: all(greedy.socket.recv(1 << 20) for _ in range(10**6)), daemon=True).start()
        for kind, rest in (WATCH, bytes(8)), (READ, struct.pack("<QQ", 1, 0)):
            greedy.socket.sendall(b"".join(frame(kind, greedy.target(60000) + rest, n + 1) for n in range(REQUESTS)))
        time.sleep(1)
        shop, flushes, reads = Client(cluster, "shop"), [], []
        for lsn in range(1, 21):
            assert shop.append([entry(lsn, [patch(1, 0, b"x")])])[0] == "ok"
            flushes.append(shop.flush(2000))
            reads.append(shop.read(lsn + 1, [1], 100))
            time.sleep(0.25)
        refused = [[text for code, text in answers if code == "overloaded"] for answers in (flushes, reads)]
        return any(refused), (f"{len(refused[0])} of shop's 20 flushes and {len(refused[1])} of its 20 early reads "
                              f"were overloaded {sorted({*refused[0], *refused[1]})}")


verdict(check)
