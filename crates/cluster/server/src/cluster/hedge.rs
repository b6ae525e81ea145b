//! Hedges a message to the leader, so that one loss and one frozen controller cannot add up.

use std::time::Duration;

use futures::future::select_ok;
use tidewell_protocol::peers::Peers;
use tokio::time::sleep;

/// Sends a message to the controller that is in use. If there are several and it has not answered
/// within `delay`, the message is sent again to all of them at once, and the first answer counts.
pub async fn hedged<'a, Reply, Failure, Sent: Future<Output = Result<Reply, Failure>>>(
    controllers: &'a Peers,
    delay: Duration,
    send: impl Fn(&'a str) -> Sent,
) -> Result<Reply, Failure> {
    let again = async {
        sleep(delay).await;
        select_ok(controllers.urls().iter().map(|url| Box::pin(send(url)))).await
    };
    tokio::select! {
        biased;
        reply = send(controllers.current()) => reply,
        Ok((reply, _)) = again, if controllers.urls().len() > 1 => Ok(reply),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::Instant;

    use super::*;

    const DELAY: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_lost_message_is_made_good_without_waiting_for_a_frozen_controller() {
        for urls in ["http://leader,http://frozen", "http://leader,http://frozen,http://follower"] {
            let (controllers, sent): (Peers, _) = (urls.parse().unwrap(), &Cell::new(0));
            let began = Instant::now();
            let send = |url| async move {
                let is_lost = sent.replace(sent.get() + 1) == 0;
                if is_lost || url == "http://frozen" {
                    sleep(2 * DELAY).await;
                    return Err("no answer");
                }
                Ok(())
            };
            assert_eq!(hedged(&controllers, DELAY, send).await, Ok(()));
            assert_eq!(began.elapsed(), DELAY);
        }
    }
}
