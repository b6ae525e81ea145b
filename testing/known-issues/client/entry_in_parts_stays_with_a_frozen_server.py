"""`append_in_parts` does not follow a failover from a frozen server.

The writer's network stalls once for 3 s, and recovers. Later the owner freezes and is failed over.
The call must then return, with success or with an error after which a repeat succeeds. With
--control the same entry goes through `append` and `flush`, under the same faults.
"""

from common import *

PAGES, PATIENCE = 2000, 60


def main():
    with cluster() as run:
        create(run, "shop")
        writer = new_client(run).make("tenant", name="shop").make("open_writer")
        writer.must("append_in_parts", lsn=5, images=100)
        stall = [["r0", "s0"], ["s0", "r0"]]
        run.cuts.append(stall), run.wire()
        call = writer.begin("append_in_parts", lsn=10, images=100)
        time.sleep(3)
        run.cuts.remove(stall), run.wire()
        assert call.wait(30).code == "ok" and operator(run, "GET", "shop/route")["server"] == 0

        run.servers[0].signal(signal.SIGSTOP)
        if CONTROL:
            writer.must("append", lsn=20, images=PAGES)
        send = lambda: writer.begin("flush") if CONTROL else writer.begin("append_in_parts", lsn=20, images=PAGES)
        call = send()
        wait_for_owner(run, "shop", 1)
        moved = time.monotonic()
        answer = call.wait(PATIENCE)
        if answer.code in RETRYABLE:
            answer = send().wait(PATIENCE)
        waited, durable = time.monotonic() - moved, operator(run, "GET", "shop")["durable_lsn"]
        return answer.code != "ok" or durable != 20, (
            f"{waited:.0f} s after the new owner first answered, the call is `{answer.code}`, "
            f"LSN {durable} is durable, and `trouble` is {writer.must('trouble')}"
        )


finish(main)
