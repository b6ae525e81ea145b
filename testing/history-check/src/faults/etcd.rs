//! Faults of etcd. The controllers run on through all of them.

use std::io;

use fastrand::Rng;
use tidewell_local::Etcd;
use tokio::time::timeout;

use super::backups::{Backups, path_of};
use super::deck::{Deck, End};
use super::disk;
use super::timing::{LONG_REST_MS, NEGLECT};
use crate::site::ETCD_MEMBERS;
use crate::stage::{PATIENCE, Stage, dawdle};

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillOne,
    PauseOne,
    PauseMajority,
    /// Every member is killed, and a backup is taken. So it is before the next two.
    KillAll,
    /// Every member starts again from any backup, even one from before an earlier restoration.
    Restore,
    /// Every member starts again with nothing.
    Wipe,
}

use Fault::*;

const ALL: &[Fault] = &[KillOne, PauseOne, PauseMajority, KillAll, Restore, Wipe];

pub(super) async fn inject(stage: &Stage, etcd: &mut Etcd, mut rng: Rng, end: &End) {
    let mut deck = Deck::new(ALL, LONG_REST_MS, &mut rng);
    let mut backups = Backups::default();
    let mut outcome = back_up(etcd, backups.next(&mut rng)).await;
    while outcome.is_ok()
        && let Some(fault) = deck.deal(end).await
    {
        stage.injected(format!("etcd: {fault:?}"), "etcd");
        let _amnesia = matches!(fault, Restore | Wipe).then(|| stage.amnesia());
        outcome = suffer(etcd, fault, &mut backups, &mut rng).await;
    }
    outcome.unwrap_or_else(|why| stage.broke(format!("etcd: {why}")));
}

async fn suffer(
    etcd: &mut Etcd,
    fault: Fault,
    backups: &mut Backups,
    rng: &mut Rng,
) -> io::Result<()> {
    let one = rng.usize(..ETCD_MEMBERS);
    for member in 0..ETCD_MEMBERS {
        match fault {
            KillOne if member == one => etcd.kill(member),
            PauseOne if member == one => etcd.freeze(member, true),
            PauseMajority if member != one => etcd.freeze(member, true),
            KillOne | PauseOne | PauseMajority => {}
            KillAll | Restore | Wipe => etcd.kill(member),
        }
    }
    if matches!(fault, KillAll | Restore | Wipe) {
        let restored = backups.any(rng);
        let taken = backups.next(rng);
        for dir in (0..ETCD_MEMBERS).map(|member| etcd.dir_of(member)) {
            if !matches!(fault, Restore) || taken != restored {
                disk::copy(dir.clone(), path_of(&dir, taken)).await?;
            }
            match fault {
                Restore => disk::copy(path_of(&dir, restored), dir).await?,
                Wipe => tokio::fs::remove_dir_all(dir).await?,
                _ => {}
            }
        }
    }
    dawdle(rng, NEGLECT.as_millis() as u64 / 2).await;
    (0..ETCD_MEMBERS).for_each(|member| etcd.freeze(member, false));
    timeout(PATIENCE, etcd.start()).await?
}

/// The first backup, which is of members that are frozen and not of ones that are dead.
async fn back_up(etcd: &Etcd, number: usize) -> io::Result<()> {
    (0..ETCD_MEMBERS).for_each(|member| etcd.freeze(member, true));
    for member in 0..ETCD_MEMBERS {
        disk::copy(etcd.dir_of(member), path_of(&etcd.dir_of(member), number)).await?;
    }
    (0..ETCD_MEMBERS).for_each(|member| etcd.freeze(member, false));
    Ok(())
}
