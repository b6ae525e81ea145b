"""A conversion is given up, the first version runs on from the copy, and the bucket is converted later.

The conversion is killed before it writes the label, or with --finished it runs to its end.
TIDEWELL_FIRST_BIN is the `tidewell` of commit b87f49a. Without it, the script builds that commit.
"""

import os
import signal
import subprocess
import sys
import time

from oprig import BIN, CONTROL, LIVE, last, main


def first_version(rig):
    if given := os.environ.get("TIDEWELL_FIRST_BIN"):
        return given
    tree = f"{rig.dir}/first"
    os.mkdir(tree)
    archive = subprocess.check_output(["git", "-C", os.environ["TIDEWELL_SRC"], "archive", "b87f49a"])
    subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
    build = ["cargo", "build", "--quiet", "--locked", "-p", "tidewell", "--target-dir", "target"]
    for setting in ["debug=false", "opt-level=0", 'package."*".opt-level=0']:
        build += ["--config", f"profile.dev.{setting}"]
    subprocess.run(build, cwd=tree, check=True, timeout=240)
    return f"{tree}/target/debug/tidewell"


def interrupt_conversion(rig):
    rig.hold("before", "put", "live/label/", who="init")
    rig.spawn("init", ["init", "--upgrade", "--store", LIVE, "--dir", "controller"])
    for _ in range(300):
        if rig.keys("live/index/shop/"):
            break
        time.sleep(0.1)
    rig.stop("init", signal.SIGKILL)
    assert not rig.keys("live/label/")


def test(rig):
    old = first_version(rig)
    rig.emulator()
    rig.bin = old
    assert rig.roles()
    rig.cli("tenant", "create", "shop")
    rig.write("shop", {1: b"early"})
    rig.stop_roles()
    rig.copy("live/", "copy/")

    rig.bin = BIN
    if CONTROL:
        pass
    elif "--finished" in sys.argv:
        assert rig.upgrade().returncode == 0
    else:
        interrupt_conversion(rig)

    rig.copy("copy/", "live/")
    rig.bin, rig.id = old, None
    assert rig.roles()
    lsn = rig.write("shop", {1: b"after"})
    rig.cli("scrub", "--store", LIVE)
    rig.stop_roles()
    layers = set(rig.keys("live/objects/shop/"))

    rig.bin = BIN
    result = rig.upgrade()
    if result.returncode or "shop" in result.stderr:
        return False, f"the conversion objected: {last(result)}"
    assert rig.roles()
    durable = rig.json("GET", "tenants/shop")["durable_lsn"]
    page = rig.read("shop", 1, durable)
    rig.cli("tenant", "sweep", "shop")
    gone = layers - set(rig.keys("live/objects/shop/"))
    return (durable, page) != (lsn, b"after"), (
        f"{lsn} was durable and the conversion reported no problem; now {durable} is, "
        f"the page is {page!r}, and a sweep has deleted {len(gone)} of the layers"
    )


main(test, 23600)
