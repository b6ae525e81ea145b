//! The example client in `examples/python`, against clusters of real processes.

#[path = "python/limits.rs"]
mod limits;
#[path = "python/proxy.rs"]
mod proxy;
#[path = "python/rules.rs"]
mod rules;
#[path = "python/tokens.rs"]
mod tokens;

use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_auth::Keyring;
use tidewell_client::{Client, ClientOptions};
use tidewell_local::{Cluster, Node, Options};
use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/python");
const PATIENCE: Duration = Duration::from_secs(120);

/// Entries of every length that the hash treats differently. A wrong digest would be a conflict.
/// Halfway it prints a line, and waits until its input is closed.
const THROUGH_A_CRASH: &str = r#"
import sys
from tidewell import *

shop = Tenant(sys.argv[1], "shop", create=True)
writer = Writer(shop)
for size in [*range(300), 999, 1000, 1001, 2024, 8192]:
    writer.append(patch(size, 0, bytes([size % 251]) * size))
try:
    writer.append(patch(1, 8192, b"past the end"))
    sys.exit("an invalid change was taken")
except Refused as refusal:
    assert refusal.code == "invalid"
last = writer.append(image(1, b"i" * 8192), shift(1, 0, b"s"), add(9000, 8, 2))
assert shop.marks().durable.lsn < last
print("not saved yet", flush=True)
sys.stdin.read()

assert shop.marks().ingested.lsn < last
assert writer.append(add(9000, 8, 3)) == last + 1
writer.flush()
first, sum = Tenant(sys.argv[1], "shop").read(last + 1, 1, 9000)
assert first == b"s" + b"i" * 8191 and sum == bytes(8) + b"\5" + bytes(8183)
assert shop.read(4, 3, 4) == [b"\3\3\3" + bytes(8189), bytes(8192)]

Writer(Tenant(sys.argv[1], "shop")).append(add(9000, 8, 1))
try:
    writer.append(add(9000, 8, 100))
    sys.exit("a second writer went unnoticed")
except Refused as refusal:
    assert refusal.code == "conflict"
"#;

async fn launch(secure: bool) -> (Cluster, TempDir) {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut options = Options::new(env!("CARGO_BIN_EXE_tidewell"), dir.path(), 2);
    (options.memory_mb, options.disk_mb) = (Some(256), Some(256));
    options.secure = secure;
    for server in &mut options.servers {
        server.args.push("--max-undurable-seconds=1000000".into());
    }
    (Cluster::launch(options).await.unwrap(), dir)
}

/// `-S` leaves out every package that is not the standard library's.
fn python() -> Command {
    let mut command = Command::new("python3");
    command.args(["-B", "-S"]).current_dir(EXAMPLES).kill_on_drop(true);
    command
}

#[tokio::test]
async fn entries_are_found_by_their_times() {
    const SCRIPT: &str = r#"
import sys, time
from tidewell import *

def code(call):
    try:
        call()
    except Refused as refusal:
        return refusal.code

shop = Tenant(sys.argv[1], "shop", create=True)
writer = Writer(shop)
for unix_ms in [1000, 1001, 3000, 2000, None]:
    assert code(lambda: writer.append(add(7, 0, 9), unix_ms=time.time_ns())) == "invalid"
    writer.append(add(7, 0, 1), unix_ms=unix_ms)
for unix_ms, lsn in [(1000, 1), (1999, 2), (3000, 4), (time.time() * 1000, 5)]:
    found = shop.lsn_at(unix_ms)
    assert found.exact and shop.read(found.lsn, 7, generation=found.generation)[0][0] == lsn
writer.flush()
assert [code(lambda: shop.lsn_at(it)) for it in [999, 2500]] == ["below_horizon", "conflict"]
"#;
    let (cluster, _dir) = launch(false).await;
    let output = python().args(["-c", SCRIPT, &cluster.url()]).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn the_example_writes_a_page_and_reads_both_its_versions() {
    let (cluster, _dir) = launch(false).await;
    let output = python().args(["tidewell.py", &cluster.url(), "shop"]).output().await.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert_eq!(output.stdout, b"page 7 at 1: hello\npage 7 at 2: > hello\n");
}

#[tokio::test]
async fn it_presents_a_token_over_tls_and_is_refused_without() {
    let (cluster, _dir) = launch(true).await;
    let keys = cluster.keys().unwrap();
    let mut command = python();
    command.args(["tidewell.py", &cluster.url(), "shop"]);
    let refused = command.env("TIDEWELL_TLS_CA", keys.keyring.authority()).output().await.unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("Refused: unauthorized"));

    let token = std::fs::read_to_string(&keys.admin_token).unwrap();
    let output = command.env("TIDEWELL_TOKEN", token.trim()).output().await.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert!(output.stdout.ends_with(b"> hello\n"));
}

#[tokio::test]
async fn its_writer_resends_lost_log_to_a_new_owner_and_stops_for_a_rival() {
    let (cluster, _dir) = launch(false).await;
    let mut command = python();
    command.args(["-c", THROUGH_A_CRASH, &cluster.url()]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_eq!(lines.next_line().await.unwrap().as_deref(), Some("not saved yet"));

    let client = Client::new(&cluster.url(), ClientOptions::default()).unwrap();
    let (client, shop) = (client.with_deadline(PATIENCE), "shop".parse().unwrap());
    let owner = client.tenant(&shop).route().await.unwrap().server;
    cluster.wipe(Node::from(owner)).await.unwrap();
    client.migrate(&shop, &Migrate { server: ServerId(1 - owner.0), force: true }).await.unwrap();

    drop(child.stdin.take());
    assert!(child.wait().await.unwrap().success());
}

/// The controller's first answers are replaced by those that one with old records gives.
const WITH_OLD_RECORDS: &str = r#"
import sys
from tidewell import *

class Misled(Tenant):
    old_routes = []

    def _http(self, method, url):
        return self.old_routes.pop() if self.old_routes else super()._http(method, url)

deleted = Tenant(sys.argv[1], "shop", create=True)
deleted._http("DELETE", deleted.url)
writer = Writer(Tenant(sys.argv[1], "shop", create=True))
lsn = writer.append(patch(0, 0, b"new"))

Misled.old_routes = [{**deleted.route, "unconfirmed": True}]
shop = Misled(sys.argv[1], "shop")
assert shop.route == writer.tenant.route, "it started from an unconfirmed route"

Misled.old_routes = [deleted.route]
assert shop.read(lsn, 0)[0].startswith(b"new")

Misled.old_routes = [shop.route]
shop.read(lsn, 0, generation=0)
assert not Misled.old_routes, "generation 0 spared it the route check"

try:
    shop.read(lsn, 0, generation=deleted.route["generation"])
    sys.exit("a deleted tenant's position was read in its successor")
except Refused as refusal:
    assert refusal.code == "no_such_tenant"
"#;

#[tokio::test]
async fn it_takes_no_route_or_position_of_an_earlier_incarnation_for_the_present_one() {
    let (cluster, _dir) = launch(false).await;
    let output = python().args(["-c", WITH_OLD_RECORDS, &cluster.url()]).output().await.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
}

/// Runs `script` on a new tenant, with a `writer` and a `reader` of their own connections.
async fn assert_passes(script: &str) {
    const PRELUDE: &str = r#"
import sys
from tidewell import *

class Faulty(Tenant):
    """Raises `fault` once, in place of the next answer."""
    fault = None

    def _receive(self, count):
        fault, self.fault = self.fault, None
        if fault:
            raise fault
        return super()._receive(count)

def raises(kind, call, *arguments):
    try:
        call(*arguments)
    except kind:
        return
    sys.exit(f"no {kind} was raised")

reader = Faulty(sys.argv[1], "shop", create=True)
writer = Writer(Faulty(sys.argv[1], "shop"))
"#;
    let (cluster, _dir) = launch(false).await;
    let script = format!("{PRELUDE}{script}");
    let output = python().args(["-c", &script, &cluster.url()]).output().await.unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
}

#[tokio::test]
async fn another_clusters_controller_cannot_end_its_tenant() {
    let script = r#"
reader.route["cluster"] = "1" * 32
for url in (reader.url, reader.url + "-that-it-lacks"):
    reader.url = url
    try:
        reader._look_up()
        sys.exit("it took another cluster's route")
    except Refused as refusal:
        assert refusal.code == "unavailable", refusal
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_read_that_follows_an_interrupted_one_gets_its_own_page() {
    let script = r#"
writer.append(*(patch(page, 0, bytes([page])) for page in (1, 2, 3)))
writer.flush()
reader.read(1, 1)
reader.fault = KeyboardInterrupt()
raises(KeyboardInterrupt, reader.read, 1, 1)
assert [reader.read(1, page)[0][0] for page in (2, 3)] == [2, 3]
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_raised_and_is_repeated_is_applied_once() {
    let script = r#"
for lsn, fault in enumerate([KeyboardInterrupt(), TimeoutError()], start=1):
    writer.tenant.marks()
    writer.tenant.fault, writer.tenant.patience = fault, 0
    raises(type(fault), writer.append, add(0, 0, 1))
    writer.tenant.patience = 60
    assert writer.append(add(0, 0, 1)) == lsn
assert writer.append(add(0, 0, 1)) == 3
writer.flush()
assert reader.read(reader.marks().durable.lsn, 0)[0][0] == 3
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_follows_a_flush_is_not_taken_for_a_repeat() {
    let script = r#"
writer.tenant.fault = KeyboardInterrupt()
raises(KeyboardInterrupt, writer.append, add(0, 0, 1))
writer.flush()
assert reader.read(reader.marks().durable.lsn, 0)[0][0] == 1
assert reader.read(writer.append(add(0, 0, 1)), 0)[0][0] == 2
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_invalid_append_is_never_sent_and_does_not_block_the_log() {
    let script = r#"
writer.tenant.fault = KeyboardInterrupt()
raises(Refused, writer.append, patch(0, 8192, b"past the end"))
raises(KeyboardInterrupt, writer.append, add(0, 0, 1))
assert reader.read(writer.append(add(0, 0, 1)), 0)[0][0] == 1
writer.flush()
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_was_refused_is_not_sent_with_the_next() {
    let script = r#"
writer.tenant._exchange = lambda *_: (REFUSED, b"\x09\x00the token has expired")
raises(Refused, writer.append, add(0, 0, 100))
del writer.tenant._exchange
assert reader.read(writer.append(add(0, 0, 1)), 0)[0][0] == 1
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_is_damaged_before_its_crc_is_computed_is_sent_again() {
    let script = r#"
def garble_once(kind, body):
    del writer.tenant._exchange
    return writer.tenant._exchange(kind, body.replace(b"hello", b"jello"))

writer.tenant._exchange = garble_once
assert reader.read(writer.append(patch(7, 0, b"hello")), 7)[0].startswith(b"hello")
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_read_is_made_again_whichever_byte_of_it_or_of_its_answer_is_garbled() {
    let script = r#"
class Garbler:
    """Stands for a socket or its stream, and flips a bit of the byte at `offset` in what passes."""

    def __init__(self, inner, offset):
        self.inner, self.offset, self.close = inner, offset, inner.close

    def garble(self, data):
        at, self.offset = self.offset, self.offset - len(data)
        return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] if 0 <= at < len(data) else data

    def read(self, count):
        return self.garble(self.inner.read(count))

    def sendall(self, data):
        self.inner.sendall(self.garble(data))

writer.append(patch(7, 0, b"hello"))
writer.flush()
page = [b"hello".ljust(PAGE_BYTES, b"\0")]
assert reader.read(1, 7) == page
for side, offsets in ("stream", [*range(56), 8222]), ("socket", range(63)):
    for offset in offsets:
        garbler = Garbler(getattr(reader, side), offset)
        setattr(reader, side, garbler)
        assert reader.read(1, 7) == page and getattr(reader, side) is not garbler, (side, offset)
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn another_tenants_answer_to_a_garbled_append_or_flush_is_not_believed() {
    let script = r#"
class Misdirecting:
    def __init__(self, inner, name):
        self.inner, self.name, self.close = inner, name, inner.close

    def sendall(self, data):
        self.inner.sendall(data.replace(writer.tenant.name.encode(), self.name.encode()))

# Of three tenants on two servers, two share one.
tenants = [Tenant(sys.argv[1], f"shop{n}", create=True) for n in range(3)]
ours, other = next((a, b) for a in tenants for b in tenants
                   if a is not b and a.route["server"] == b.route["server"])
Writer(other).append(add(0, 0, 7))
writer = Writer(ours)
ours.socket = Misdirecting(ours.socket, other.name)
assert writer.append(add(0, 0, 1)) == 1
ours.socket = Misdirecting(ours.socket, other.name)
writer.flush()
assert ours.marks().durable.lsn == 1
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_lookup_whose_url_is_garbled_is_made_again() {
    let script = r#"
def misspell(connection, data):
    send(connection, data.replace(b"/shop/", names.pop().encode()) if names else data)

names, send = [], http.client.HTTPConnection.send
http.client.HTTPConnection.send = misspell
Tenant(sys.argv[1], "shoq", create=True)
names = ["/shoq/", "/shor/", "/shor/"]
shop = Tenant(sys.argv[1], "shop")
assert shop.route["tenant"] == "shop" and not names
names = ["/shoq/", "/shoP/", "/shor/"]
shop.retry(shop._look_up)
assert shop.route["tenant"] == "shop" and not names
try:
    Tenant(sys.argv[1], "shor")
    sys.exit("a tenant that does not exist was found")
except Refused as refusal:
    assert refusal.code == "no_such_tenant"
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_lookup_is_made_again_whichever_byte_of_its_route_is_garbled() {
    let script = r#"
def garble(answer):
    body = bytearray(read(answer))
    offsets.append(len(offsets))
    if offsets[-1] < len(body):
        body[offsets[-1]] ^= 1
    return bytes(body)

sound, offsets, read = reader.route, [], http.client.HTTPResponse.read
http.client.HTTPResponse.read = garble
assert Tenant(sys.argv[1], "shop").route == sound
assert offsets[-1] == len(json.dumps(sound, separators=",:"))
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_whose_name_is_garbled_changes_no_other_tenant() {
    let script = r#"
class Misdirecting:
    def __init__(self, inner):
        self.inner, self.close = inner, inner.close

    def sendall(self, data):
        self.inner.sendall(other.name.encode().join(data.rsplit(ours.name.encode(), 1)))

# Of three tenants on two servers, two share one.
tenants = [Tenant(sys.argv[1], f"shop{n}", create=True) for n in range(3)]
ours, other = next((a, b) for a in tenants for b in tenants
                   if a is not b and a.route["server"] == b.route["server"])
other.marks()
writer = Writer(ours)
ours.socket = Misdirecting(ours.socket)
assert writer.append(add(0, 0, 1)) == 1
assert (ours.marks().ingested.lsn, other.marks().ingested.lsn) == (1, 0)
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_garbled_incarnation_is_not_taken_for_a_deletion() {
    let script = r#"
def garble_once(kind, body):
    del writer.tenant._exchange
    return writer.tenant._exchange(kind, body[:5] + bytes(8) + body[13:])

writer.tenant._exchange = garble_once
assert writer.append(add(0, 0, 1)) == 1
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn acknowledged_log_is_kept_however_often_its_resending_is_malformed() {
    let script = r#"
def cut_short(kind, body):
    return Tenant._exchange(writer.tenant, kind, body[:-1] if kind == APPEND else body)

writer.append(add(0, 0, 1))
writer.sent = writer.durable  # As if the server had lost it.
writer.tenant._exchange = cut_short
for _ in range(3):
    raises(Refused, writer.flush)
    raises(Refused, writer.append, add(0, 0, 100))
    assert [mark.lsn for mark, _ in writer.unsaved] == [1] and not writer.in_doubt
del writer.tenant._exchange
writer.flush()
assert reader.read(writer.append(add(0, 0, 2)), 0)[0][0] == 3
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_arrived_is_not_dropped_because_its_repeat_was_malformed() {
    let script = r#"
def lose_the_answer(kind, body):
    Tenant._exchange(writer.tenant, kind, body)
    writer.tenant._exchange = cut_short
    raise ConnectionError()

def cut_short(kind, body):
    del writer.tenant._exchange
    return writer.tenant._exchange(kind, body[:-1])

writer.tenant._exchange = lose_the_answer
assert [writer.append(add(0, 0, 1)), writer.append(add(0, 0, 2))] == [1, 2]
assert reader.read(2, 0)[0][0] == 3
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_is_still_on_its_way_is_not_dropped_because_its_repeat_was_malformed() {
    let script = r#"
held = []
def hold(kind, body):
    held.extend([kind, body])
    writer.tenant._exchange = cut_short
    raise ConnectionError()

def cut_short(kind, body):
    del writer.tenant._exchange
    return writer.tenant._exchange(kind, body[:-1])

writer.tenant._exchange = hold
try:
    was_confirmed = writer.append(add(0, 0, 1)) == 1
except Refused:
    was_confirmed = False
writer.tenant.retry(lambda: writer.tenant._exchange(*held))
assert reader.read(1, 0)[0][0] == 1 and was_confirmed
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_is_still_on_its_way_stays_in_doubt_if_every_repeat_is_malformed() {
    let script = r#"
held = []
def hold_then_cut_short(kind, body):
    if not held:
        held.extend([kind, body])
        raise ConnectionError()
    return Tenant._exchange(writer.tenant, kind, body[:-1] if kind == APPEND else body)

writer.tenant._exchange = hold_then_cut_short
for _ in range(2):
    raises(Refused, writer.append, add(0, 0, 1))
    assert writer.in_doubt, "it was said not to be applied"
del writer.tenant._exchange
writer.tenant.retry(lambda: writer.tenant._exchange(*held))
assert [writer.append(add(0, 0, 1)), writer.append(add(0, 0, 2))] == [1, 2]
assert reader.read(2, 0)[0][0] == 3
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_sound_entry_in_doubt_is_kept_through_a_spell_of_malformed_requests() {
    let script = r#"
def hold_then_cut_short(kind, body):
    if not held:
        held.extend([kind, body])
        if arrives_at_once:
            Tenant._exchange(writer.tenant, *held)
        raise ConnectionError()
    return Tenant._exchange(writer.tenant, kind, body[:-1] if kind in garbled else body)

cases = [(True, (APPEND, WATCH, FLUSH)), (False, (APPEND,))]
for done, (arrives_at_once, garbled) in enumerate(cases):
    held, writer.tenant._exchange = [], hold_then_cut_short
    raises(Refused, writer.append, add(0, 0, 1), patch(1, 8190, b"ab"), image(2, bytes(8192)))
    raises(Refused, writer.flush)
    del writer.tenant._exchange
    writer.tenant.retry(lambda: writer.tenant._exchange(*held))
    assert reader.read(writer.append(add(0, 0, 10)), 0)[0][0] == 11 * (done + 1)
    writer.flush()
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn no_kind_of_malformed_entry_is_left_in_doubt_or_blocks_the_log() {
    let script = r#"
from tidewell import _change

malformed = [
    [image(0, b"short")], [add(0, 8185, 1)], [shift(0, 8191, b"ab")], [],
    [image(0, bytes(8192))] * 8200, [add(0, 0, 1)[:-1]], [b""], [_change(0, b"\2\0\0short")],
    [_change(0, b"\1")], [_change(0, b"\7\0\0")], [_change(1, b"\4" + bytes(8))],
]
for changes in malformed:
    writer.tenant.fault = KeyboardInterrupt()  # A server's refusal would be lost.
    raises(Refused, lambda: writer.append(*changes, unix_ms=1000))
    writer.tenant.fault = None
    assert writer.in_doubt is None
    writer.flush()
    writer.append(add(0, 0, 1))
assert reader.read(len(malformed), 0)[0][0] == len(malformed)
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_takes_longer_to_send_than_the_timeout_gets_through() {
    let script = r#"
class Slow:
    """A socket on a link of 32 KB a second. It works out how long a call would take."""

    def __init__(self, inner):
        self.inner, self.close = inner, inner.close

    def sendall(self, data):
        assert len(data) / 32_000 < self.inner.gettimeout(), "a sound link timed out"
        self.inner.sendall(data)

writer.tenant.socket = Slow(writer.tenant.socket)
lsn = writer.append(*(image(page, bytes([page]) * 8192) for page in range(100)))
assert reader.read(lsn, 99) == [bytes([99]) * 8192]
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn an_append_that_timed_out_in_the_buffers_of_a_slow_path_is_given_longer() {
    let script = r#"
writer.tenant.fault = socket.timeout()
timeouts = []
def note_timeout(kind, body):
    answer = Tenant._exchange(writer.tenant, kind, body)
    timeouts.append(writer.tenant.socket.gettimeout())
    return answer

writer.tenant._exchange = note_timeout
assert writer.append(*(image(page, bytes(8192)) for page in range(100))) == 1
assert timeouts[0] > 100 * 8192 / 32_000, timeouts
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn the_longer_timeout_ends_with_the_append_that_needed_it() {
    let script = r#"
usual = writer.tenant.socket.gettimeout()
writer.tenant.fault = socket.timeout()
assert writer.append(*(image(page, bytes(8192)) for page in range(100))) == 1
assert writer.tenant.socket.gettimeout() == usual
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn it_reaches_the_controller_without_the_machines_proxy() {
    let script = r#"
import os, urllib.request
nowhere = "http://127.0.0.1:1"
os.environ.update(http_proxy=nowhere, https_proxy=nowhere, no_proxy="")
urllib.request.install_opener(None)  # As in a new process, which has yet to read them.
reader._look_up()
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn it_takes_up_an_authority_that_is_added_to_its_file() {
    let script = r#"
import shutil, sys
from tidewell import *

url, token, file, added = sys.argv[1:]

class Renewed(Tenant):
    def _http(self, *request):
        shutil.copy(added, file)
        return super()._http(*request)

Renewed(url, "shop", create=True, token=open(token).read().strip(), authorities=file)
"#;
    let ((cluster, _dir), elsewhere) = (launch(true).await, tempfile::tempdir().unwrap());
    let (keys, former) = (cluster.keys().unwrap(), Keyring::at(elsewhere.path()));
    former.generate().unwrap();
    let mut command = python();
    command.args(["-c", script, &cluster.url()]);
    command.args([keys.admin_token.clone(), former.authority(), keys.keyring.authority()]);
    assert_eq!(String::from_utf8_lossy(&command.output().await.unwrap().stderr), "");
}
