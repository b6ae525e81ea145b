"""The Python client dies with a KeyError when a tenant is over its rate or its size."""

import os
import sys

from common import CONTROL, SOURCE, started, verdict
from directed_rig import Tenant

sys.path.insert(0, SOURCE + "/examples/python")
import tidewell

with started(18300) as run:
    Tenant(run, "slow", **({} if CONTROL else {"limits": {"reads_per_second": 20}}))
    Tenant(run, "small", **({} if CONTROL else {"limits": {"stored_bytes": 100_000}}))
    reader, writer = tidewell.Tenant(run.urls, "slow"), tidewell.Writer(tidewell.Tenant(run.urls, "small"))
    crashes = []
    for work in lambda n: reader.read(0, n), lambda n: writer.append(tidewell.image(n, os.urandom(8192))):
        try:
            [work(n) for n in range(60)]
        except tidewell.Refused as error:
            assert error.code == "full", error
        except KeyError as error:
            crashes.append(repr(error))
verdict(crashes, f"reads over the rate and appends over the size raised {crashes or 'nothing unexpected'}")
