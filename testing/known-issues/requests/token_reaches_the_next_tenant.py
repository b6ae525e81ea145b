"""A token from before a purge reads the pages of the next tenant of that name."""

import copy
import time

from common import CONTROL, command, started, verdict
from directed_rig import Tenant, content, http

with started(18900, "--secure") as run:
    Tenant(run, "shop").fill(1)
    former = copy.copy(run.cluster)
    issued = command(run, "token", "issue", "read", "other" if CONTROL else "shop", "--dir", f"{run.dir}/keys")
    former.token = issued.stdout.strip()
    time.sleep(3)
    assert http(run, "DELETE", "/v1/tenants/shop?purge=true")[0] == "ok"
    time.sleep(3)
    assert Tenant(run, "shop").write([5], 7) == "ok"
    code, page = former.request("GET", f"{run.urls}/v1/tenants/shop/pages/5?lsn=10", None, 30)
verdict(page == content(5, 7), f"the former tenant's token got `{code}` for the new tenant's page")
