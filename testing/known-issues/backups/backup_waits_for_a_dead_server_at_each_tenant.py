"""A backup needs no cluster: after 5 s without an answer it warns, and copies what the bucket has.

The only server is killed, and the controller stays. A run with nothing to copy covers 640 tenants.
With --control the controller is killed too.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from oprig import CONTROL, LIVE, VAULT, main


def test(r):
    def back_up():
        began = time.monotonic()
        r.cli("backup", "--store", LIVE, "--to", VAULT, "--url", r.url)
        return time.monotonic() - began

    r.start()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: r.json("PUT", f"tenants/t{n}", {}), range(640)))
    first = back_up()
    for name in ["server-0", "controller"] if CONTROL else ["server-0"]:
        r.stop(name, signal.SIGKILL)
    second = back_up()
    return second > first + 25, f"the full run took {first:.1f} s, and the empty one {second:.1f} s"


main(test, 23040)
