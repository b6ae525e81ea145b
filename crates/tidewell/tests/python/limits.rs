//! The example client meets a tenant's limits.

use crate::{assert_passes, launch, python};

#[tokio::test]
async fn it_waits_out_a_rate_limit_and_reports_a_full_tenant() {
    let script = r#"
import subprocess
from tidewell import *

url, program = sys.argv[1:]
shop = Tenant(url, "shop", create=True)
limits = ["--reads-per-second", "20", "--stored-bytes", "100000"]
subprocess.run([program, "tenant", "limits", "shop", "--url", url, *limits], check=True)
assert all(shop.read(0, *range(20)) == [bytes(8192)] * 20 for _ in range(4))

writer, last = Writer(shop), 0
try:
    for page in range(100):
        last = writer.append(image(page, os.urandom(8192)))
        writer.flush()
    sys.exit("the tenant never filled")
except Refused as refusal:
    assert refusal.code == "full" and writer.in_doubt is None
writer.flush()
assert shop.marks().durable.lsn == last > 0
"#;
    let (cluster, _dir) = launch(false).await;
    let arguments = ["-c", script, &cluster.url(), env!("CARGO_BIN_EXE_tidewell")];
    let output = python().args(arguments).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn an_entry_that_is_refused_as_full_is_kept_only_if_a_copy_may_have_arrived() {
    let script = r#"
def answer(*_):
    if refusal := refusals.pop():
        return REFUSED, refusal
    raise ConnectionError("the request went unanswered")

for first in b"\x0b\0rate_limited", b"\x02\0unavailable", b"\x04\0moved", None:
    refusals, is_kept = [b"\x0c\0full", first], first is None
    writer.tenant._exchange = answer
    raises(Refused, writer.append, add(0, 0, 100))
    del writer.tenant._exchange
    assert not refusals and bool(writer.in_doubt) == is_kept
assert reader.read(writer.append(add(0, 0, 1)), 0)[0][0] == 101
"#;
    assert_passes(script).await;
}
