//! Feeds a few voters that are away, and is their gateway. A [`Feeder`] does the work, as for followers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stillframe_kernel::Held;

use super::ordering::{Receiver, Sender};
use crate::base::Base;
use crate::context::{Budget, Context};
use crate::feed::{Feeder, POLLS_MAX};
use crate::gateway::Outgoing;
use crate::guest::distance;
use crate::message::feed::{Down, Up};
use crate::message::guest::{ToGateway, ToGuest};
use crate::message::{Frame, Nonce, Tunnel, Way};
use crate::read::Board;
use crate::{GatewayOutput, NodeId, Output, SeatId, Snapshot};

/// Each may cost as many bytes as the waves do.
const TUNNELS_MAX: usize = 8;

#[derive(Default)]
struct Subscriber {
    tunnel: u64,
    /// The pong for the ping that its opening stands for. That would dial a connection which it may never use.
    has_first_pong: bool,
    /// Its last few polls that came in the stream. Their tags go the same way.
    streamed_polls: VecDeque<Nonce>,
    receiver: Receiver<Up>,
    sender: Sender,
}

#[derive(Default)]
pub(crate) struct Upstream {
    /// There is one while anyone has a tunnel. Its seats have their voters' ids.
    feeder: Option<Feeder>,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// What opening has cost each voter.
    openings: BTreeMap<NodeId, Budget>,
    /// Under wire version 8, bundles carry no entry for another voter. So those spread as light sites' do.
    light_entries: (BTreeMap<NodeId, Outgoing>, Budget),
}

impl Upstream {
    /// `passed` are the older snapshots that this node holds. One of them may be the subscriber's last.
    pub fn handle_frame<'a>(
        &mut self,
        base: &mut Base,
        board: &Arc<Board>,
        (from, Tunnel { id, frame }): (NodeId, Tunnel),
        passed: impl Iterator<Item = &'a Arc<Snapshot>>,
    ) {
        let now = base.cx.now;
        let is_overtaken = |it: &Subscriber| it.tunnel.wrapping_sub(id) <= u32::MAX.into();
        let is_old = self.subscribers.get(&from).is_some_and(is_overtaken);
        match (frame, self.subscribers.get_mut(&from).filter(|it| it.tunnel == id)) {
            (Frame::Open(way), Some(_)) => send(&mut base.cx, from, id, Frame::Accept(way)),
            (Frame::Open(way), None) if !is_old => self.open(base, board, (from, id, way), passed),
            (Frame::Up(..), None) => send(&mut base.cx, from, id, Frame::Close),
            (Frame::Close, Some(_)) => self.close(&mut base.cx, from),
            (Frame::Ack(taken), Some(it)) => it.sender.handle_ack(now, taken),
            (Frame::Up(number, message), Some(it)) => {
                if let (Some(_), Up::Poll { nonce, .. }) = (number, &message) {
                    it.streamed_polls.truncate(POLLS_MAX - 1);
                    it.streamed_polls.push_front(*nonce);
                }
                match it.receiver.take(now, number, message) {
                    Some(messages) => messages.into_iter().for_each(|it| self.take(base, from, it)),
                    None => self.close(&mut base.cx, from),
                }
            }
            _ => {}
        }
    }

    /// When there are too many, those who would choose this voter soonest keep theirs.
    fn open<'a>(
        &mut self,
        base: &mut Base,
        board: &Arc<Board>,
        (from, tunnel, way): (NodeId, u64, Way),
        passed: impl Iterator<Item = &'a Arc<Snapshot>>,
    ) {
        // Each may begin with the packing of every value.
        let openings = self.openings.entry(from).or_default();
        if !openings.try_spend(base.cx.now, Budget::SAVED, Budget::SAVED * 2) {
            return send(&mut base.cx, from, tunnel, Frame::Close);
        }
        let feeder = self.feeder.get_or_insert_with(|| {
            let mut views = Vec::from_iter(passed.cloned().chain([base.kernel.snapshot().clone()]));
            views.sort_by_key(|it| it.height());
            views.dedup_by_key(|it| it.height());
            let mut tray = board.voters_tray.lock();
            views.into_iter().for_each(|it| tray.offer_snapshot(it, Default::default()));
            drop(tray);
            Feeder::for_voters(board.clone(), base.cx.tuning.clone(), base.cx.entropy())
        });
        feeder.handle_voter(from.into(), from);
        self.subscribers.insert(from, Subscriber { tunnel, ..Subscriber::default() });
        if self.subscribers.len() > TUNNELS_MAX {
            let furthest = self.subscribers.keys().max_by_key(|id| distance(**id, base.cx.me));
            furthest.copied().into_iter().for_each(|id| self.close(&mut base.cx, id));
        }
        if self.subscribers.contains_key(&from) {
            send(&mut base.cx, from, tunnel, Frame::Accept(way));
            // Its own first ping may still wait for a connection when its first poll comes.
            self.take(base, from, ping(&base.cx));
        }
    }

    fn take(&mut self, base: &Base, from: NodeId, message: Up) {
        match (message, &mut self.feeder) {
            (Up::Publish(entry), _) if !base.cx.roster.has_takes() => {
                self.light_entries.0.entry(from).or_default().replace(*entry)
            }
            (message, Some(feeder)) => {
                feeder.handle_message(base.cx.now, from.into(), ToGateway::Feed(message))
            }
            _ => {}
        }
    }

    fn close(&mut self, cx: &mut Context, id: NodeId) {
        let Some(Subscriber { tunnel, .. }) = self.subscribers.remove(&id) else { return };
        self.feeder.iter_mut().for_each(|it| it.handle_closed(id.into()));
        send(cx, id, tunnel, Frame::Close);
    }

    /// Returns the entries to spread as light ones.
    pub fn advance(&mut self, base: &mut Base, board: &Board) -> Vec<Arc<Held>> {
        let cx = &mut base.cx;
        let mut has_ended = |id: NodeId, it: &Subscriber| {
            cx.is_away()
                || !cx.away.contains(id)
                || it.receiver.lost_at().is_some_and(|at| cx.is_due(at))
        };
        let ended = self.subscribers.iter().filter(|(id, it)| has_ended(**id, it));
        Vec::from_iter(ended.map(|(id, _)| *id)).into_iter().for_each(|id| self.close(cx, id));
        let Some(feeder) = &mut self.feeder else { return Vec::new() };
        feeder.advance(cx.now);
        cx.is_due(feeder.deadline());
        for output in Vec::from_iter(std::iter::from_fn(|| feeder.poll_output())) {
            match output {
                GatewayOutput::Send { seat, message: ToGuest::Feed(it), .. } => {
                    self.pass(cx, seat, it)
                }
                // Voters learn of rosters as peers.
                GatewayOutput::Send { .. } => {}
                GatewayOutput::Close(seat) => self.close(cx, seat as NodeId),
                GatewayOutput::WakeReader => cx.outputs.push_back(Output::Wake),
                GatewayOutput::WakeSite => cx.go_on_soon(),
            }
        }
        for (id, it) in &mut self.subscribers {
            while let Some((number, message)) = it.sender.next(cx.now) {
                send(cx, *id, it.tunnel, Frame::Down(Some(number), message));
            }
        }
        if self.subscribers.is_empty() {
            self.feeder = None;
            board.voters_tray.lock().move_to(cx.roster.clone());
        }
        let (entries, shared) = &mut self.light_entries;
        Outgoing::take_due(base, entries.iter_mut().map(|(id, it)| (*id, it)), shared)
    }

    fn pass(&mut self, cx: &mut Context, seat: SeatId, message: Down) {
        let id = seat as NodeId;
        let Some(it) = self.subscribers.get_mut(&id) else { return };
        if matches!(message, Down::Pong(_)) && !std::mem::replace(&mut it.has_first_pong, true) {
            return;
        }
        if let Down::Certified(certificate, _) = &message {
            send(cx, id, it.tunnel, Frame::Ahead(certificate.clone()));
        }
        if matches!(message, Down::Tags { nonce, .. } if !it.streamed_polls.contains(&nonce)) {
            send(cx, id, it.tunnel, Frame::Down(None, message));
        } else if it.sender.push(message).is_none() {
            self.close(cx, id);
        }
    }
}

pub(super) fn send(cx: &mut Context, to: NodeId, id: u64, frame: Frame) {
    cx.send(to, Tunnel { id, frame });
}

/// Only guests' positions are shown to operators.
pub(super) fn ping(cx: &Context) -> Up {
    Up::Ping { roster: cx.roster.number(), position: Default::default() }
}
