"""If a pod identity's token file ends in a newline, the server neither starts nor exits.

The issuer is a mock on loopback, and is up all the time. The server may use the token without its
newline, or exit with 1. The control's file has no newline.
"""

import json
import time

from store_rig import CONTROL, SECRET, last_line, main


def test(rig):
    rig.start(servers=0)
    fetches = []

    def rule(request):
        if request.path == "/issuer":
            fetches.append(request.headers["authorization"])
            end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))
            keys = {"AccessKeyId": "role", "SecretAccessKey": SECRET, "Token": "token-of-role", "Expiration": end}
            return 200, {"content-type": "application/json"}, json.dumps(keys).encode()

    rig.rule = rule
    with open(f"{rig.dir}/token", "w") as file:
        file.write("pod" if CONTROL else "pod\n")
    is_ready = rig.server(0, {
        "AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None,
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": rig.endpoint + "/issuer",
        "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": file.name,
        "AWS_METADATA_ENDPOINT": rig.endpoint,  # So that even the last source of keys is on loopback.
    })
    if is_ready:
        return False, f"the server is ready, and has presented {fetches[0]!r}"
    code, said = rig.processes["server-0"].poll(), last_line(rig.log("server-0")).split("failure=")[-1]
    if code is not None:
        return code != 1, f"the server exits with {code}: {said}"
    return True, f"after 60 s the server is neither ready nor gone, and has asked the issuer {len(fetches)} times: {said}"


main(test, 19420)
