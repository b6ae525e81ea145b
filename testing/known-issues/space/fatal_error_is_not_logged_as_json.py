"""Under `--log-format json`, the reason for which a server exits is written as plain text.

The server is given another cluster's id. The control gives it the right one, and stops it.
"""

import json
import subprocess
import time

from common import CONTROL, main


def is_json(line):
    try:
        return isinstance(json.loads(line), dict)
    except ValueError:
        return False


def trial(run):
    server = run.servers[0]
    server.busy.acquire()
    server.kill()
    flags = ["--log-format", "json", *["--cluster-id", "1" * 32] * (not CONTROL)]
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    server.process = subprocess.Popen(server.command + flags, env=run.env | server.env, **pipes)
    if CONTROL:
        time.sleep(5)
        server.process.terminate()
    lines = server.process.communicate(timeout=60)[1].splitlines()
    plain = [line for line in lines if not is_json(line)]
    return bool(plain), f"of {len(lines)} lines in the log, these are not JSON: {plain}"


main(trial)
