"""A `WriteLock` whose `acquire` was refused takes the lock in the background, and keeps it.

The first writer is paused until its lock has run out, and the second takes the lock. The first asks
again and is refused, so it has nothing to release. With --control it releases before the pause.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop")
        first, second = (new_client(run).make("tenant", name="shop").make("lock", writer=n) for n in (1, 2))
        assert first.must("acquire", ms=1000)
        CONTROL and first.must("release")
        first.driver.process.send_signal(signal.SIGSTOP)
        assert until(30, lambda: second.must("acquire", ms=1000))
        first.driver.process.send_signal(signal.SIGCONT)
        assert first.must("acquire", ms=200) is None
        is_held = first.must("is_held")
        second.must("release")
        time.sleep(3)
        waited = until(20, lambda: second.must("acquire", ms=1000))
        return waited is None, (
            f"after the refusal `is_held` is {is_held}, and the other writer "
            + (f"got the lock again in {waited} s" if waited else "could not get the lock again in 20 s")
        )


finish(main)
