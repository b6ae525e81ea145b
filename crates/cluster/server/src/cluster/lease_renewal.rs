//! Has the leader renew the serving leases of all of this server's tenants at once.
//!
//! That spares each busy tenant a read of its index every second or so, and keeps cached reads going
//! while the store is out. It runs apart from the heartbeats, whose pace decides failovers.

use std::collections::HashMap;
use std::time::Duration;

use tidewell_net::{Http, HttpError};
use tidewell_protocol::control::{RENEW_LEASES_PATH, RenewLeases, Renewal};
use tokio::time::{Instant, sleep_until};

use crate::server::Server;

const RENEWAL_PERIOD: Duration = Duration::from_millis(400);
/// After one request has been lost, the next still has time to come back before the leases end.
const RENEWAL_LIMIT: Duration = Duration::from_secs(1);

pub async fn keep_renewing_leases(server: &Server, http: &Http) {
    let (mut known_hash, mut listed) = (None, HashMap::new());
    server.registered.wait().await;
    loop {
        let (sent, attempt) = (Instant::now(), server.host.registration());
        let request =
            RenewLeases { server: server.config.id, boot: server.boot, attempt, known_hash };
        match ask_leader(server, http, &request).await {
            Ok(Renewal::Listed { hash, tenants }) => {
                (known_hash, listed) = (Some(hash), tenants.into_iter().collect());
                server.host.renew_leases(attempt, sent, &listed);
            }
            Ok(Renewal::Unchanged) => server.host.renew_leases(attempt, sent, &listed),
            // The heartbeats find the next leader, and register with it.
            Ok(Renewal::Refused) | Err(_) => {}
        }
        sleep_until(sent + RENEWAL_PERIOD).await;
    }
}

async fn ask_leader(
    server: &Server,
    http: &Http,
    body: &RenewLeases,
) -> Result<Renewal, HttpError> {
    let url = format!("{}{RENEW_LEASES_PATH}", server.config.controller.current());
    let request = |url: &str| {
        let request = http.post(url).json(body).timeout(RENEWAL_LIMIT);
        server.admission.keys.credentials.authorize(request, None)
    };
    Ok(http.follow(&url, request).await?.error_for_status()?.json().await?)
}
