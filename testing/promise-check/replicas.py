"""The clients that ask which pages have changed, and those that take the write lock."""

import random
import struct

from basics import pause
from wire import CHANGED_PAGES, LOCK

HOLD_MS = 2000


class Replicas:
    """A part of `Life`."""

    def changed_pages(self, after, after_generation=0, through=None):
        numbers = [after, after_generation, *[through] * (through is not None)]
        return self.call(
            "changed_pages",
            CHANGED_PAGES,
            500,
            struct.pack(f"<{len(numbers)}Q", *numbers),
            after=after,
            after_generation=after_generation,
            asked_through=through,
        )

    async def follower(self):
        """Follows the end of the log, as a replica does."""
        after, generation = self.ingested[0], self.answered
        while self.busy():
            answer = await self.changed_pages(after, generation)
            if answer["code"] == "ok":
                after, generation = answer["through"], answer["generation"]
            await pause(8 * self.shape.read_pause * self.session.options.slowness)

    async def differ(self):
        """Asks about any stretch of the history."""
        while self.busy():
            await pause(20 * self.shape.read_pause * self.session.options.slowness)
            after, through = sorted(self.some_position()[1] for _ in range(2))
            if random.random() < 0.6:  # a long stretch has nearly every page, and proves little
                through = min(through, after + random.choice((0, 1, 100, 1000)))
            await self.changed_pages(after, through=through)

    async def locker(self):
        """Takes turns with its like, under a new name each time."""
        while self.busy():
            writer, patience_ms = random.getrandbits(64), random.choice((0, 100, 3000))
            for hold_ms in HOLD_MS, 0:
                body = struct.pack("<QII", writer, hold_ms, patience_ms)
                await self.call("lock", LOCK, 1000, body, writer=writer, hold_ms=hold_ms)
                await pause(0.2)
