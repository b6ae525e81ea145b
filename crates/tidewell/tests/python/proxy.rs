//! The example client tells a proxy that rewrites `Host` from a link that garbles it.

use crate::{launch, python};

async fn assert_passes(secure: bool, script: &str) {
    const PRELUDE: &str = r#"
import http.server, itertools, threading
from checksums import Garbled
from tidewell import *

upstream, statuses = urllib.parse.urlsplit(sys.argv[1]), []
ports = itertools.repeat(upstream.port)  # What the proxy writes into each `Host`.

class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.headers.replace_header("Host", f"{upstream.hostname}:{next(ports)}")
        if upstream.scheme == "https":
            tls = ssl.create_default_context(cafile=sys.argv[2])
            link = http.client.HTTPSConnection(upstream.netloc, context=tls)
        else:
            link = http.client.HTTPConnection(upstream.netloc)
        link.request(self.command, self.path, headers=dict(self.headers))
        answer = link.getresponse()
        statuses.append(answer.status)
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer.read())
        link.close()

    do_PUT = do_GET

proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{proxy.server_port}"
"#;
    let (cluster, _dir) = launch(secure).await;
    let mut command = python();
    command.args(["-c", &format!("{PRELUDE}{script}"), &cluster.url()]);
    if secure {
        command.arg(cluster.keys().unwrap().keyring.authority());
    }
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test]
async fn a_redirect_holds_after_three_equal_echoes_and_not_after_differing_ones() {
    let script = r#"
shop = Tenant(url, "shop", create=True)
writer = Writer(shop)
lsn = writer.append(add(1, 0, 1))
writer.flush()
assert shop.lsn_at(10**14).lsn == lsn

shop.patience = 0
for differing in [1, 1, 2], [1, 2, 1], [2, 1, 1]:
    ports, statuses = itertools.cycle(differing), []
    try:
        shop.lsn_at(10**14)
        sys.exit("a garbled redirect was followed")
    except Garbled:
        assert statuses == [307] * 3, statuses
"#;
    assert_passes(false, script).await;
}

#[tokio::test]
async fn a_refusal_holds_after_three_equal_echoes_or_one_that_matches() {
    let script = r#"
for sequence, requests in ([1], 3), ([1, proxy.server_port], 2), ([proxy.server_port], 1):
    ports, statuses = itertools.cycle(sequence), []
    try:
        Tenant(url, "shop", token="wrong")
        sys.exit("a wrong token was taken")
    except Refused as refusal:
        assert refusal.code == "unauthorized" and statuses == [401] * requests, statuses
"#;
    assert_passes(true, script).await;
}
