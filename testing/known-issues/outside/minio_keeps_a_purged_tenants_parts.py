"""On MinIO, the parts that a killed server had uploaded outlast the purge of their tenant.

MinIO lists unfinished uploads for a whole key, or for no prefix at all, but not for a folder. With
MINIO_BIN the script runs that program. Otherwise the gateway makes the emulator list in that way.
The control has the plain emulator, which lists as S3 does.
"""

import glob
import os
import re
import threading

from store_rig import CONTROL, background, content, last_line, main, until

MINIO = not CONTROL and os.environ.get("MINIO_BIN")


def test(rig):
    stored, completing, killed = [], threading.Event(), threading.Event()

    def rule(request):
        if request.key.startswith("objects/shop/") and "uploadId" in request.query and not killed.is_set():
            if request.command == "POST":  # The server is killed before its completion reaches the store.
                completing.set(), killed.wait(60)
                return False
            reply = request.forward()
            if request.command == "PUT" and reply[0] == 200:
                stored.append((request.key, len(request.body())))
            return reply
        if request.command == "GET" and "uploads" in request.query and request.query.get("prefix") and not (CONTROL or MINIO):
            status, headers, data = request.forward()
            whole = f"<Key>{request.query['prefix']}</Key>".encode()
            return status, headers, re.sub(rb"<Upload>.*?</Upload>", lambda it: it[0] * (whole in it[0]), data, flags=re.DOTALL)

    rig.rule = rule
    rig.controller_flags, rig.server_flags = ["--second-purge-ms", 5000], ["--index-deletion-delay-ms", 8000]
    if MINIO:
        rig.minio(MINIO)
    try:
        rig.start()
    except AssertionError as why:
        if CONTROL or not re.search("multipart|upload", last_line(str(why)), re.IGNORECASE):
            raise
        return False, f"the store is refused: {last_line(str(why))}"
    rig.must("PUT", "tenants/shop")
    rig.write("shop", 3000)
    background(rig.flush, "shop", 0)
    assert completing.wait(60), "no multipart upload came"
    rig.kill("server-0"), killed.set()
    left = lambda: [key for key in dict(stored) if rig.uploads(key)]
    assert left(), "the kill left no upload"

    assert rig.server(0)
    purge = rig.cli("tenant", "delete", "shop", "--purge", "--yes")
    assert purge.returncode == 0, purge.stderr
    if until(60, lambda: not left(), 1):
        return False, f"the purged tenant's {len(stored)} parts are gone"
    scrub, on_disk = rig.cli("scrub", "--store", rig.store), ""
    if MINIO:
        data = b"".join(open(path, "rb").read() for path in glob.glob(f"{rig.dir}/minio/.minio.sys/multipart/**/part.*", recursive=True))
        on_disk = f"; {sum(content(page)[:64] in data for page in range(0, 3000, 30))} of 100 sampled pages are in MinIO's files"
    return True, (f"60 s after the purge, whose second pass was due after 5 s, {'MinIO' if MINIO else 'the store'} has "
                  f"{len(stored)} parts ({sum(size for _, size in stored) / 1e6:.1f} MB) of {left()[0]}, "
                  f"and `scrub` exits with {scrub.returncode}{on_disk}")


main(test, 19380)
