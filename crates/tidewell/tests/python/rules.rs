//! The example client keeps the protocol's rules when it is shared, misled or left without answers.

use crate::assert_passes;

#[tokio::test]
async fn threads_take_turns_and_a_forked_process_has_its_own_connection() {
    let script = r#"
import threading
reader.marks()
parents = reader.socket.getsockname()
if not os.fork():
    reader.marks()
    os._exit(reader.socket.getsockname() == parents)
assert os.wait()[1] == 0, "the child has used its parent's connection"

def work(page):
    for count in range(1, 100):
        lsn = writer.append(add(page, 0, 1), patch(page, 8, bytes([page])))
        assert reader.read(lsn, page)[0][:9:8] == bytes([count, page])

threads = [threading.Thread(target=work, args=[page]) for page in (1, 2)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_creation_whose_answer_was_lost_does_not_undo_a_later_deletion() {
    let script = r#"
class Unlucky(Tenant):
    is_lost = False

    def _http(self, method, url):
        answer = super()._http(method, url)
        if method == "PUT" and not self.is_lost:
            self.is_lost = True
            super()._http("DELETE", self.url)
            raise ConnectionError("the answer was lost")
        return answer

raises(Refused, Unlucky, sys.argv[1], "inn", True)
raises(Refused, Tenant, sys.argv[1], "inn")
assert Tenant(sys.argv[1], "inn", True).route == Tenant(sys.argv[1], "inn", True).route
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn another_tenants_generation_is_refused_and_stops_no_later_request() {
    let script = r#"
writer.tenant.patience = 0
raises(Refused, lambda: writer.tenant.read(0, 0, generation=9))
writer.tenant.patience = 60
writer.append(add(0, 0, 1))
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_silent_controller_does_not_keep_it_from_trying_its_server_again() {
    let script = r#"
def refuse_once(*_):
    del reader._exchange
    return REFUSED, b"\xc8\0a code of a later version"

silent = socket.create_server(("127.0.0.1", 0))
reader.url = f"http://127.0.0.1:{silent.getsockname()[1]}/v1/tenants/shop"
reader.patience, reader._exchange = 20, refuse_once
reader.marks()
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_conflict_is_final_only_on_a_confirmed_route() {
    let script = r#"
def conflict_once(*_):
    del writer.tenant._exchange
    return REFUSED, b"\x07\x01" + struct.pack("<6Q", writer.tenant.answered_in, 1, 7, 0, 0, 0)

def unconfirmed_once(*_):
    del writer.tenant._http
    return {**writer.tenant.route, "unconfirmed": True}

writer.tenant._exchange, writer.tenant._http = conflict_once, unconfirmed_once
assert writer.append(add(0, 0, 1)) == 1
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_repeat_is_applied_once_although_another_thread_has_settled_it() {
    let script = r#"
writer.tenant.fault = KeyboardInterrupt()
raises(KeyboardInterrupt, writer.append, add(0, 0, 1))
other = threading.Thread(target=writer.append, args=[add(1, 0, 1)])
other.start(), other.join()
in_doubt = writer.in_doubt
assert writer.append(add(0, 0, 1)) == 1
assert in_doubt == (add(0, 0, 1),) and writer.in_doubt is None
assert writer.append(add(0, 0, 1)) == 3 and reader.read(3, 0)[0][0] == 2
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_thread_that_awaits_a_position_blocks_neither_a_forked_process_nor_its_writer() {
    let script = r#"
import signal
shop, pages, is_waiting = writer.tenant, [], threading.Event()
shop._receive = lambda count: is_waiting.set() or Tenant._receive(shop, count)
waiter = threading.Thread(target=lambda: pages.extend(shop.read(1, 0)), daemon=True)
waiter.start(), is_waiting.wait()
reader.marks()
__import__("warnings").simplefilter("ignore", DeprecationWarning)  # For a fork beside a thread.
if not os.fork():
    signal.alarm(30)
    os._exit(shop.marks().ingested.lsn)
assert os.wait()[1] == 0, "the child hung"
writer.append(add(0, 0, 7))
waiter.join()
assert pages[0][0] == 7
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_slow_controller_is_heard_in_the_end() {
    let script = r#"
class Slow(http.client.HTTPConnection):
    def getresponse(self):
        if self.timeout < 10:
            raise socket.timeout()
        return super().getresponse()

http.client.HTTPConnection = Slow
reader.patience = 30
assert reader.read(writer.append(add(0, 0, 7)), 0)[0][0] == 7  # Rule 2 needs a lookup.
"#;
    assert_passes(script).await;
}

#[tokio::test]
async fn a_silent_first_address_is_not_waited_for() {
    let script = r#"
resolve, real_connect, waits = socket.getaddrinfo, socket.socket.connect, []
def silent_first(host, port, *more, **named):
    return resolve("127.0.0.2", port, *more, **named) + resolve(host, port, *more, **named)
def unless_silent(stream, address):
    if address[0] == "127.0.0.2":
        waits.append(stream.gettimeout())
        raise socket.timeout()
    real_connect(stream, address)

socket.getaddrinfo, socket.socket.connect = silent_first, unless_silent
Tenant(sys.argv[1], "shop").marks()
assert len(waits) >= 2 and max(waits) < 1, waits
"#;
    assert_passes(script).await;
}
