//! The real HTTP API in front of a store that needs no protocol, since it lives in one process.

use std::collections::VecDeque;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use stillframe_api::{Command, Inbox, Settings, channel, serve};
use stillframe_core::crypto::Digest;
use stillframe_core::io::Standing;
use stillframe_core::lattice::Version;
use stillframe_core::{Roster, Snapshot, Status};

const ROUND: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    None,
    /// Node 1's scans are some rounds old.
    Stale,
    /// One bit of slot 1's value is flipped.
    Corrupt,
    /// Node 1 answers no update or scan.
    Silent,
}

/// Serves node i on `listeners[i]`, for as long as the process lives.
pub fn start(listeners: Vec<TcpListener>, flaw: Flaw) {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(run(listeners, flaw)));
}

async fn run(listeners: Vec<TcpListener>, flaw: Flaw) {
    let roster = Arc::new(Roster::stand_in(listeners.len(), 1).0);
    let mut inboxes: Vec<Inbox> = Vec::new();
    for (slot, listener) in (0..).zip(listeners) {
        let (handle, inbox) = channel(slot, roster.clone(), String::new);
        listener.set_nonblocking(true).unwrap();
        tokio::spawn(serve(listener.try_into().unwrap(), handle, Settings::default()));
        inboxes.push(inbox);
    }
    let mut past = VecDeque::from([Arc::new(Snapshot::genesis(&roster))]);
    loop {
        tokio::time::sleep(ROUND).await;
        let mut next = Snapshot::clone(&past[0]);
        next.certificate.ballot.round += 1;
        let seq = next.round();
        let asked: Vec<Vec<Command>> = (inboxes.iter_mut())
            .map(|inbox| std::iter::from_fn(|| inbox.try_recv()).collect())
            .collect();
        let newest =
            |slot: usize| asked[slot].iter().rposition(|c| matches!(c, Command::Update { .. }));
        for (slot, commands) in asked.iter().enumerate() {
            if let Some(Command::Update { value, .. }) = newest(slot).map(|at| &commands[at]) {
                let mut value = value.to_vec();
                value[0] ^= u8::from(flaw == Flaw::Corrupt && slot == 1);
                next.view.set(slot as u32, Version { seq, digest: Digest::of(&value) });
                next.values.set(slot as u32, Some(value.into()));
            }
        }
        next.certificate.ballot.view = next.view.hash();
        past.push_front(Arc::new(next));
        past.truncate(10);

        for (slot, inbox) in inboxes.iter_mut().enumerate() {
            let flaw = if slot == 1 { flaw } else { Flaw::None };
            let shown = &past[if flaw == Flaw::Stale { past.len() - 1 } else { 0 }];
            for (at, command) in asked[slot].iter().enumerate() {
                match *command {
                    Command::Status { request } => inbox.status(request, healthy(seq)),
                    _ if flaw == Flaw::Silent => {}
                    Command::Update { request, .. } => {
                        inbox.updated(request, seq, newest(slot) != Some(at), past[0].clone());
                    }
                    Command::Scan { request } => inbox.scanned(request, shown.clone()),
                    Command::Cancel { .. } | Command::Choose { .. } | Command::Submit(_) => {}
                }
            }
        }
    }
}

fn healthy(round: u64) -> Status {
    Status {
        standing: Standing::Voting,
        settling: false,
        is_copy: false,
        round,
        snapshot: Snapshot::genesis(&Roster::stand_in(1, 1).0).into(),
        salvage: Default::default(),
        lead: 0,
        quorum_heard_ago: Some(ROUND),
        ready: true,
        stalled: false,
        disk_hangs: false,
        served_past_end: None,
        unheard: Vec::new(),
        silences: Vec::new(),
        not_voting: Vec::new(),
        quick: Default::default(),
        slow: Vec::new(),
        equivocations: Vec::new(),
        shunned: Vec::new(),
        unread: Vec::new(),
        round_trip: ROUND,
    }
}
