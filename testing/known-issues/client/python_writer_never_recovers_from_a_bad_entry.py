"""After one bad entry, the Python writer fails every later append and flush.

The bad entry has a time but no changes. The tenant has moved since the writer's last call, so the
entry's first attempt gets `moved`. With --control the tenant stays where it is.

With --large the bad entry is above 64 MiB, and no fault is needed. With --control it is then a patch
that reaches past its page.
"""

from common import *

sys.path.insert(0, f"{SOURCE}/examples/python")
import tidewell

LARGE = "--large" in sys.argv


def outcome(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except tidewell.Refused as error:
        return error.code
    except (ValueError, TypeError, OSError) as error:
        return type(error).__name__
    return "ok"


def main():
    with cluster(needs_driver=False) as run:
        create(run, "shop")
        writer = tidewell.Writer(tidewell.Tenant(run.urls, "shop", patience=10))
        writer.append(tidewell.patch(0, 0, b"first"))
        if not LARGE:
            CONTROL or operator(run, "POST", "shop/migrate", {"server": 1})
            bad = outcome(writer.append, unix_ms=1000 * time.time())
        elif CONTROL:
            bad = outcome(writer.append, tidewell.patch(0, 8190, b"too long"))
        else:
            bad = outcome(writer.append, *(tidewell.image(page, bytes(8192)) for page in range(8200)))
        later = []
        for _ in range(1 if LARGE else 5):
            later += [outcome(writer.append, tidewell.patch(0, 0, b"later")) for _ in range(2)]
            later += [outcome(writer.flush)]
        failures = collections.Counter(later)
        return later[-2:] != ["ok", "ok"], f"the bad entry gave {bad}, and good appends and flushes then gave {dict(failures)}"


finish(main)
