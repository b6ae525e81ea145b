"""Builds the extension with Cargo, and puts it into the wheel."""

import json
import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CargoBuild(BuildHookInterface):
    def initialize(self, version, build_data):
        def cargo(arguments):
            return subprocess.check_output(["cargo", *arguments.split()], cwd=self.root)

        cargo("build --release --locked -p tidewell-sqlite")
        workspace = json.loads(cargo("metadata --no-deps --format-version 1"))
        library = Path(workspace["target_directory"], "release", "libtidewell_sqlite.so")
        for file in library, Path(workspace["workspace_root"], "LICENSE"):
            build_data["force_include"][str(file)] = f"tidewell_sqlite/{file.name}"
        # SQLite loads the library, so it suits every version of Python.
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
