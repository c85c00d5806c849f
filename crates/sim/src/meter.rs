//! Counts what each member sends, receives and stores.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_core::crypto::Digest;
use stillframe_core::io::ScanStages;
use stillframe_core::members::Members;
use stillframe_core::stages::RoundStages;
use stillframe_core::{NodeId, RequestId, Snapshot, Time};

use crate::clients::Operation;
use crate::load::request_of;
use crate::network::packets;
use crate::process::Parcel;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub messages_out: u64,
    pub messages_in: u64,
    pub bytes_out: u64,
    pub bytes_in: u64,
    /// Of 1,500 bytes at most, without TCP's acknowledgments.
    pub packets_in: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Meter {
    /// For each kind of message, each member's traffic.
    pub traffic: BTreeMap<String, Vec<Traffic>>,
    /// For each member: writes, and their bytes.
    pub disks: Vec<(u64, u64)>,
    /// The slots whose age matters.
    pub live: Members,
    /// For each scan, how long ago the oldest value that it shows was handed in.
    pub ages: Vec<Duration>,
    /// The stages of each round and scan at those slots' members.
    pub rounds: Vec<(NodeId, RoundStages)>,
    pub scans: Vec<(NodeId, ScanStages)>,
    /// The request that wrote that value, by view and by the number of live slots.
    oldest: BTreeMap<(Digest, usize), Option<RequestId>>,
}

impl Meter {
    pub(crate) fn new(members: usize) -> Self {
        let disks = vec![(0, 0); members];
        Self {
            traffic: BTreeMap::new(),
            disks,
            live: Members::default(),
            ages: Vec::new(),
            rounds: Vec::new(),
            scans: Vec::new(),
            oldest: BTreeMap::new(),
        }
    }

    fn traffic(&mut self, id: NodeId, kind: &str) -> &mut Traffic {
        if !self.traffic.contains_key(kind) {
            self.traffic.insert(kind.into(), vec![Traffic::default(); self.disks.len()]);
        }
        &mut self.traffic.get_mut(kind).expect("just inserted")[id as usize]
    }

    pub(crate) fn sent(&mut self, parcel: &Parcel, copies: usize) {
        let traffic = self.traffic(parcel.from, &parcel.kind);
        traffic.messages_out += copies as u64;
        traffic.bytes_out += (copies * parcel.bytes) as u64;
    }

    pub(crate) fn received(&mut self, id: NodeId, parcel: &Parcel) {
        let traffic = self.traffic(id, &parcel.kind);
        traffic.messages_in += 1;
        traffic.packets_in += packets(parcel.lane, parcel.bytes) as u64;
        traffic.bytes_in += parcel.bytes as u64;
    }

    pub(crate) fn written(&mut self, id: NodeId, bytes: usize) {
        let (writes, total) = &mut self.disks[id as usize];
        (*writes, *total) = (*writes + 1, *total + bytes as u64);
    }

    pub(crate) fn scanned(&mut self, now: Time, snapshot: &Snapshot, operations: &[Operation]) {
        let oldest = self.oldest.entry((snapshot.certificate.ballot.view, self.live.len()));
        let oldest = oldest.or_insert_with(|| {
            let values = self.live.iter().map(|slot| &snapshot.values[slot as usize]);
            values.filter_map(|value| request_of(value)).min()
        });
        if let Some(oldest) = *oldest {
            self.ages.push(now - operations[oldest as usize].start);
        }
    }
}
