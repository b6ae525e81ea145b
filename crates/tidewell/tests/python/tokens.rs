//! The example client shows its token to nobody but the cluster.

use crate::{launch, python};

async fn assert_passes_with_keys(script: &str) {
    const PRELUDE: &str = r#"
import threading, traceback
from tidewell import *

url, token, authorities = sys.argv[1], open(sys.argv[2]).read().strip(), sys.argv[3]

def connect(url=url, token=token):
    return Tenant(url, "shop", create=True, token=token, authorities=authorities)

def complaint(call):
    try:
        call()
    except Exception:
        return traceback.format_exc()
    sys.exit("nothing was raised")

def eavesdrop():
    """Returns an address, and the list of what each caller has sent to it first."""
    listener, heard = socket.create_server(("127.0.0.1", 0)), []

    def listen():
        while True:
            with listener.accept()[0] as caller:
                heard.append(caller.recv(1 << 16))

    threading.Thread(target=listen, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}", heard
"#;
    let (cluster, _dir) = launch(true).await;
    let keys = cluster.keys().unwrap();
    let mut command = python();
    command.args(["-c", &format!("{PRELUDE}{script}"), &cluster.url()]);
    command.args([keys.admin_token.clone(), keys.keyring.authority()]);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn with_an_authority_no_url_or_route_makes_it_speak_in_the_clear() {
    let script = r#"
address, heard = eavesdrop()
shop = connect()
follow_redirect = lambda: shop._http("GET", f"http://{address}/")
for call in follow_redirect, lambda: connect(f"http://{address}"):
    assert "must start with https://" in complaint(call) and not heard

shop.route.update(address=address, url=f"http://{address}")
complaint(lambda: shop.call(WATCH, bytes(8)))
assert heard[0].startswith(b"\x16\x03"), "that is no TLS handshake"
"#;
    assert_passes_with_keys(script).await;
}

#[tokio::test]
async fn a_token_may_end_in_a_newline_and_no_error_quotes_it() {
    let script = r#"
shop = connect(token=token + "\n")
shop.token = f" {token}\r\n"
shop.retry(shop._look_up)
assert shop.read(0, 1) == [bytes(8192)]
for malformed in f"{token}\n{token}", f"\ufeff{token}":
    text = complaint(lambda: connect(token=malformed))
    assert "Refused: invalid" in text and token not in text
"#;
    assert_passes_with_keys(script).await;
}
