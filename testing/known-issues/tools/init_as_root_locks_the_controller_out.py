"""After `init --adopt --dir` or `init --upgrade --dir`, the controller starts on that directory.

The directory belongs to the service's user and has no records, as on a new machine. Root runs
`init --adopt --dir`, or with --upgrade `init --upgrade --dir`. With --control the service's user runs it.
The script must be run as root.
"""
from oprig import *

SERVICE = {"user": 65534, "group": 65534, "extra_groups": []}


def test(r):
    os.chmod(r.dir, 0o755)
    r.bin = shutil.copy(BIN, r.dir)
    if "--upgrade" in sys.argv:
        r.unpack("floor-markers")
        r.emulator()
    else:
        r.start()
        r.cli("tenant", "create", "shop")
        r.cli("backup", "--store", LIVE, "--to", VAULT)
        r.stop_roles()
        r.store = VAULT
    records = f"{r.dir}/controller"
    shutil.rmtree(records)
    os.mkdir(records, 0o700)
    os.chown(records, SERVICE["user"], SERVICE["group"])

    def init(**who):
        how = "--upgrade" if "--upgrade" in sys.argv else "--adopt"
        return subprocess.run([r.bin, "init", how, "--store", r.store, "--dir", records], env=r.env(),
                              cwd=r.dir, capture_output=True, text=True, timeout=120, **who)

    result = init(**SERVICE) if CONTROL else init()
    if result.returncode:
        print("refused:", last(result))
        result = init(**SERVICE)
    assert result.returncode == 0, result.stderr
    r.id = result.stdout.strip()
    owners = {name: os.stat(f"{records}/{name}").st_uid for name in os.listdir(records)}
    if r.controller(**SERVICE) and r.api("GET", "servers", patience=10)[0] == 200:
        return False, f"the controller runs; the owners of its files were {owners}"
    return True, f"the owners of the files are {owners}, and the controller says: {r.log('controller').splitlines()[-1]}"


main(test, 15580)
