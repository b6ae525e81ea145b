"""A scrub fails if an object that the cluster needs is damaged.

One bit of the record under eras/ is flipped. The manual's repair of a lost label is tried afterwards,
to show that the record is needed. With --control no bit is flipped.
"""

from scenario import CONTROL, LIVE, Tenant, cluster, finish


def check() -> tuple[bool, str]:
    with cluster() as run:
        Tenant(run, "shop").fill(1)
        (record,) = run.objects("eras/")
        CONTROL or run.flip_bit(record, 3)
        scrub = run.cli("scrub", "--deep", "--store", LIVE, check=False)

        server, controller = run.servers[0], run.controllers[0]
        with server.busy, controller.busy:
            server.kill(), controller.kill()
            for key in run.objects("label/"):
                run.emulator("DELETE", f"object?key={key}")
            records = f"{controller.dir}/data"
            repair = run.cli("init", "--upgrade", "--store", LIVE, "--dir", records, check=False)
        return scrub.returncode == 0 and repair.returncode != 0, (
            f"the scrub exited with {scrub.returncode}, and the repair of the label "
            f"with {repair.returncode} {repair.stderr}"
        )


finish(check)
