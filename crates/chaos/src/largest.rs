//! The largest value in every slot at once must survive a blackout, and reach an empty disk.

use std::fs;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use stillframe_client::Client;
use stillframe_core::{NodeId, VALUE_BYTES_MAX};

use crate::cluster::Cluster;

/// Random, so that it cannot be compressed.
fn value_of(slot: NodeId) -> Vec<u8> {
    let mut value = vec![0; VALUE_BYTES_MAX];
    fastrand::Rng::with_seed(slot.into()).fill(&mut value);
    value
}

/// Nothing else may be writing. Returns what happened, in a sentence.
pub(crate) fn survive(cluster: &mut Cluster, correct: &[NodeId]) -> Result<String> {
    let began = Instant::now();
    let write = async |id, client: Client| Ok(client.update(value_of(id)).await.map(drop)?);
    cluster.ask_all(correct, write).context("saving the values")?;
    let saved = began.elapsed();

    let all = Vec::from_iter(cluster.ids());
    let mut restart = |victims: &[NodeId], is_wiped: bool| {
        cluster.kill(victims)?;
        for id in victims.iter().filter(|_| is_wiped) {
            fs::remove_dir_all(cluster.folder(*id).data())?;
        }
        victims.iter().try_for_each(|id| cluster.start(*id))?;
        let began = Instant::now();
        let readers: Vec<_> = victims.iter().copied().filter(|id| correct.contains(id)).collect();
        cluster.await_ready(&readers)?;
        let ready = began.elapsed();
        readers.iter().try_for_each(|id| read(cluster, *id, correct))?;
        anyhow::Ok(ready)
    };
    let restarted = restart(&all, false).context("after a blackout")?;
    let caught_up = restart(&correct[..1], true).context("after the loss of a disk")?;
    Ok(format!(
        "saved in {saved:.2?}, all ready {restarted:.2?} after a blackout, and an empty disk \
         {caught_up:.2?} after its start"
    ))
}

fn read(cluster: &Cluster, id: NodeId, slots: &[NodeId]) -> Result<()> {
    let view = cluster.ask(id, async |client| client.scan().await)?;
    for &slot in slots {
        let value = view.slots[slot as usize].value.as_deref();
        ensure!(value == Some(&value_of(slot)), "node {id} shows another value in slot {slot}");
    }
    Ok(())
}
