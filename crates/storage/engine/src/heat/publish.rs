//! Decides whose heat map to store, within one budget of requests for the whole server.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tidewell_index::{HeatVersion, Zone, read_heat, write_heat};
use tidewell_types::Error;
use tokio::time::sleep;

use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::state::heat_tally::still_hot;

/// Together, at most five PUTs a second, however many tenants are busy.
const ROUND: Duration = Duration::from_secs(5);
const MAPS_PER_ROUND: usize = 25;
/// Beyond this many zones in all tallies, about 32 MB, none takes a new one.
const MOST_ZONES_PER_SERVER: usize = 1 << 20;

/// The server's one job for this. An idle tenant has no news, and so costs no request.
pub async fn publish_in_rounds(context: &Context, attachments: impl Fn() -> Vec<Arc<Attachment>>) {
    loop {
        sleep(ROUND).await;
        let crowded = context.heat_is_crowded.load(Ordering::Relaxed);
        let (mut due, mut zones) = (Vec::new(), 0);
        for attachment in attachments() {
            let (news, owes_clearing) = {
                let mut tally = attachment.heat.tally.lock();
                tally.age(crowded);
                zones += tally.len();
                (tally.news(), attachment.heat.owes_clearing())
            };
            if owes_clearing || news.is_some() {
                due.push(((owes_clearing, news), attachment));
            }
            tokio::task::coop::consume_budget().await;
        }
        context.heat_is_crowded.store(zones >= MOST_ZONES_PER_SERVER, Ordering::Relaxed);
        due.sort_by_key(|&(urgency, _)| Reverse(urgency));
        let jobs = due.into_iter().take(MAPS_PER_ROUND).map(|(_, it)| it.spawn(publish));
        join_all(jobs).await;
    }
}

/// Stores the tally, unless the store has it already.
pub async fn publish(attachment: Arc<Attachment>) -> Result<(), Error> {
    let Attachment { context, namespace, generation, heat, .. } = &*attachment;
    let mut stored = heat.stored.lock().await;
    let mut may_retry = true;
    while heat.owes_clearing() || heat.tally.lock().is_ahead() {
        // Until the answer comes, it is not known what the store holds.
        let over = match stored.take() {
            Some(version) => version,
            None => inherit(&attachment).await?.0,
        };
        let (counts, evictions) = {
            let tally = heat.tally.lock();
            (tally.counts(), heat.evictions.load(Ordering::Relaxed))
        };
        let written = match counts.is_empty() && over == HeatVersion::ABSENT {
            true => Ok(over),
            false => {
                write_heat(&context.store, namespace, *generation, counts.clone(), &over).await
            }
        };
        match written {
            Ok(version) => {
                *stored = Some(version);
                heat.evictions_published.store(evictions, Ordering::Relaxed);
                let mut tally = heat.tally.lock();
                if !heat.owes_clearing() {
                    tally.published(&counts);
                }
                break;
            }
            Err(error) if error.is_conflict() && std::mem::take(&mut may_retry) => {}
            Err(error) => return Err(Error::unavailable(error)),
        }
    }
    Ok(())
}

/// Reads the stored map into the tally, and returns what is hot in it. Hold `stored` meanwhile.
pub async fn inherit(attachment: &Attachment) -> Result<(HeatVersion, Vec<(Zone, u64)>), Error> {
    let Attachment { context, namespace, generation, heat, .. } = attachment;
    let (version, map) = read_heat(&context.store, namespace).await.map_err(Error::unavailable)?;
    // A hint proves nothing, so only the index can say that there is a later owner.
    if map.generation > *generation {
        attachment.check_owner().await?;
    }
    let mut tally = heat.tally.lock();
    let was_evicted = heat.evictions.load(Ordering::Relaxed) > 0;
    let zones = if was_evicted { Vec::new() } else { still_hot(&map) };
    if map.generation != *generation {
        tally.inherit(&zones);
    }
    Ok((version, zones))
}
