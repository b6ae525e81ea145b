"""`node list` shows the version number of a commit that has other formats and another protocol.

The packages take the same number. The control compares with a number that no commit has had.
"""

import json
import os
import re
import subprocess

from oprig import CONTROL, main


def test(rig):
    show = ["git", "-C", os.environ["TIDEWELL_SRC"], "show", "1d36d9b:Cargo.toml"]
    manifest = subprocess.check_output(show, text=True)
    earlier = "0.0.0" if CONTROL else re.search(r'^version = "(.*)"', manifest, re.MULTILINE)[1]
    rig.start()
    shown = json.loads(rig.cli("node", "list", "--json").stdout)[0]["profile"]["version"]
    return shown == earlier, f"the server shows {shown}, and the earlier version is {earlier}"


main(test, 23680)
