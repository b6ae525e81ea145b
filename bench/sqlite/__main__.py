"""Times SQLite on a tenant beside SQLite on a plain file. `scripts/time-sqlite` runs it.

Each run of a job has a new cluster. The runs of the plain file and the tenant alternate, so that both
meet the same noise. Each figure is the median of the runs, with their range.
"""

import argparse
import collections
import statistics

import large
import small
import tenants
import web
import writers
from cluster import start_cluster

# A job yields titles and figures. One that takes a database's URI runs on the plain file too.
ON_BOTH = {"small": small.run, "writers": writers.run, "large": large.run, "django": web.pages}
ON_CLUSTER = {
    "cold": tenants.cold_lookups,
    "warm": web.warm_query,
    "drop": tenants.dropped_data,
    "many": tenants.many_databases,
    "outage": web.outage,
}


def cell(figures):
    if not figures:
        return ""
    low, median, high = (float(f"{f(figures):.3g}") for f in (min, statistics.median, max))
    return f"{median:,g}" if low == high else f"{median:,g} ({low:,g} to {high:,g})"


parser = argparse.ArgumentParser(prog="time-sqlite", description=__doc__)
parser.add_argument("--built", required=True, help="the directory with tidewell and the extension")
parser.add_argument("--jobs", nargs="+", choices=[*ON_BOTH, *ON_CLUSTER], default=[*ON_BOTH, *ON_CLUSTER])
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--megabytes", type=int, default=1000, help="the size of the large databases")
parser.add_argument("--latency-ms", type=float, default=20, help="the delay of the store")
parser.add_argument("--round-trip-ms", type=float, default=0, help="a delay between SQLite and the server")
options = parser.parse_args()

print("| Job | Plain file | Tenant |\n|---|---|---|")
for job in options.jobs:
    rows = collections.defaultdict(lambda: ([], []))
    for _ in range(options.runs):
        with start_cluster(options) as cluster:
            if job in ON_BOTH:
                columns = [ON_BOTH[job](cluster, uri) for uri in (cluster.plain(job), cluster.tenant(job))]
            else:
                columns = [[], ON_CLUSTER[job](cluster)]
            for column, results in enumerate(columns):
                for title, figure in results:
                    rows[title][column].append(figure)
    for title, (plain, tenant) in rows.items():
        print(f"| {title} | {cell(plain)} | {cell(tenant)} |", flush=True)
