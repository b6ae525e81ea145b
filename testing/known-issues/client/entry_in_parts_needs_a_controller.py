"""While the controller is down, one lost answer makes `append_in_parts` fail on every repeat.

The connection breaks after the server has taken the last part, and works again at once. With
--control the controller is down too, but no answer is lost.
"""

from common import *


def main():
    with cluster() as run:
        create(run, "shop")
        writer = new_client(run).make("tenant", name="shop").make("open_writer")
        observer = new_client(run).make("tenant", name="shop")
        observer.must("marks")
        with run.controllers[0].busy:
            run.controllers[0].kill()
            writer.must("append_in_parts", lsn=10, images=100)
            answers = [] if CONTROL else [["s0", "r0"]]
            run.cuts.append(answers), run.wire()
            call = writer.begin("append_in_parts", lsn=20, images=100)
            assert until(20, lambda: observer.must("marks")["durable"] == 20)
            run.cuts.remove(answers), run.wire(reset=True)
            outcomes = [call.wait(60)]
            while outcomes[-1].code in RETRYABLE and len(outcomes) < 3:
                outcomes.append(writer.ask("append_in_parts", lsn=20, images=100))
            assert observer.must("marks")["durable"] == 20
        return outcomes[-1].code != "ok", (
            f"the entry is durable and its owner answers; the calls gave {[each.code for each in outcomes]}, "
            f"the last with `{outcomes[-1].value}`"
        )


finish(main)
