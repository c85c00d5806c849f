//! What only a voter can do for a follower: poll for it, take its entries, and show it rosters and marks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::Held;

use crate::gateway::{Claims, GuestPoll, GuestReport, Stock};
use crate::grid::Grid;
use crate::lattice::{Height, LIVE_ROUNDS, Published, seq_of};
use crate::members::Members;
use crate::message::feed::{Down, Up};
use crate::message::guest::{MARKS_MAX, ToGuest};
use crate::message::{Nonce, Request, Tags};
use crate::read::Board;
use crate::{GatewayOutput, NodeId, Roster, Time, Tuning};

/// Reports on a follower's earlier polls are dropped.
pub(crate) const POLLS_MAX: usize = 8;

struct Poll {
    nonce: Nonce,
    singly: bool,
    /// Each hub's last report, until it has been sent on.
    unsent: BTreeMap<(u16, NodeId), Vec<Tags>>,
    claimed: Claims,
    /// Some reports have been sent on.
    has_answered: bool,
    /// The follower has had all that it needs, unless a hub has lied.
    is_served: bool,
}

impl Poll {
    fn take_report(&mut self, grid: &Grid, voters: usize, report: &GuestReport) {
        let parts = report.parts_by_id(grid);
        self.claimed.add(&parts, voters);
        self.unsent.insert((report.report.block, report.hub), parts);
    }

    /// Reports share one message until they have a quorum, since fewer are of no use.
    fn take_parts(&mut self, quorum: usize, height: Height) -> Option<Vec<Tags>> {
        if self.unsent.is_empty() || self.claimed.count(|_| true) < quorum {
            return None;
        }
        let is_fresh = self.claimed.count(|it| it <= height) >= quorum;
        self.is_served = !self.singly && (is_fresh || self.claimed.confirm_a_ballot(quorum));
        self.has_answered = true;
        Some(std::mem::take(&mut self.unsent).into_values().flatten().collect())
    }
}

/// What a voter keeps for one follower's connection.
#[derive(Default)]
pub(super) struct Client {
    polls: VecDeque<Poll>,
    /// The slots against whose owners it has been sent a proof.
    marked: Members,
}

pub(super) struct Gateway {
    pub board: Arc<Board>,
    pub tuning: Tuning,
    grid: Grid,
}

impl Gateway {
    pub fn new(board: Arc<Board>, tuning: Tuning) -> Self {
        Self { grid: Grid::new(board.witness.roster(), &tuning), board, tuning }
    }

    pub fn id(&self) -> NodeId {
        self.board.witness.id()
    }

    pub fn roster(&self) -> &Roster {
        self.board.witness.roster()
    }

    /// The same under the site's next roster, if it has moved on.
    pub fn successor(&self) -> Option<Self> {
        Some(Self::new(self.board.successor.get()?.clone(), self.tuning.clone()))
    }

    /// Has the read path make the `guest`'s poll, and says whom to wake.
    pub fn poll(
        &self,
        now: Time,
        (guest, client): (NodeId, &mut Client),
        message: Up,
        reach: Duration,
    ) -> Option<GatewayOutput> {
        let Up::Poll { nonce, effort, singly } = message else { return None };
        let (thorough, guest) = (singly || effort > 0, Some(guest));
        let request = Request { nonce, singly, thorough, idle: false, guest };
        client.begin_poll(request);
        let poll = GuestPoll { request, effort, is_urgent: true };
        self.board.admission().admit(now, poll, reach).then_some(GatewayOutput::WakeReader)
    }

    /// Takes an entry or a call for a round from `guest`, and says whom to wake. `Err` if no correct guest sends that.
    pub fn handle(&self, guest: NodeId, message: Up) -> Result<Option<GatewayOutput>, ()> {
        let wakes = match message {
            // As at a gateway, an observer starts no round. Voters end by themselves each that they have voted in.
            _ if !self.roster().is_follower(guest) && !self.roster().voters().contains(guest) => {
                return Ok(None);
            }
            Up::Publish(entry) => self.publish(guest, *entry).ok_or(())?,
            _ => {
                let (round, mut desk) = (self.board.witness.height().round + 1, self.board.desk());
                let is_new = desk.wanted_round < round;
                desk.wanted_round = desk.wanted_round.max(round);
                is_new
            }
        };
        Ok(wakes.then_some(GatewayOutput::WakeSite))
    }

    /// Says whether the node must be woken.
    fn publish(&self, slot: NodeId, entry: Published) -> Option<bool> {
        let held = Held::new(entry).filter(|it| it.entry().slot == slot)?;
        let seq = held.entry().seq;
        (self.roster().allows(slot, seq, held.value()) && held.is_signed(self.roster()))
            .then_some(())?;
        // Either this voter is far behind, or the follower signs ahead.
        if seq > seq_of(self.board.witness.height().round + LIVE_ROUNDS) {
            return Some(false);
        }
        crate::trace::step("xgot", self.id(), &[slot.into(), seq]);
        let entries = &mut self.board.tray.lock().entries;
        // The node already waits for the wave that will take an earlier one.
        let is_first = entries.values().all(|it| it.entry().seq > seq);
        entries.insert(slot, held);
        Some(is_first)
    }

    /// What the client is to be sent, now that the hubs have made these `reports`.
    pub fn answer(&self, guest: NodeId, client: &mut Client, reports: &[GuestReport]) -> Vec<Down> {
        let marks = self.board.desk().marks.clone();
        let mut messages = Vec::new();
        if marks.len() > client.marked.len() {
            let new = marks.iter().filter(|(slot, _)| !client.marked.contains(**slot));
            let new = Vec::from_iter(new.map(|(_, proof)| *proof));
            messages.extend(new.chunks(MARKS_MAX).map(|some| Down::Marks(some.into())));
            client.marked = marks.keys().copied().collect();
        }
        for poll in client.polls.iter_mut().filter(|it| !it.is_served) {
            let nonce = poll.nonce;
            // Anyone who has learnt a nonce can name it.
            let is_its = |it: &&GuestReport| {
                it.report.nonce == nonce && it.guest.is_none_or(|it| it == guest)
            };
            for report in reports.iter().filter(is_its) {
                poll.take_report(&self.grid, self.roster().voters().len(), report);
            }
            let height = self.board.witness.height();
            let parts = poll.take_parts(self.roster().quorum(), height);
            messages.extend(parts.map(|parts| Down::Tags { nonce, parts, height }));
        }
        messages
    }

    /// G4: what brings a guest from the roster with that number to the newest, and that one's number.
    pub fn news_since(&self, number: u32) -> Option<(Vec<ToGuest>, u32)> {
        let later = self.board.desk().later.clone();
        let newest = later.as_ref().map_or(self.roster(), |it| &it.0).number();
        (number < newest).then_some(())?;
        let mut stock = Stock::after(None, &self.board.witness, Arc::default());
        stock.later = later;
        stock.is_certified().then(|| (stock.news_since(number), newest))
    }
}

impl Client {
    /// A poll that is made again keeps what the hubs have said, unless that has been sent on.
    /// It was then lost or too little, and must not count as had.
    fn begin_poll(&mut self, Request { nonce, singly, .. }: Request) {
        let at = self.polls.iter().position(|it| it.nonce == nonce);
        let old = at.and_then(|at| self.polls.remove(at)).filter(|it| !it.has_answered);
        let (unsent, claimed) = old.map(|it| (it.unsent, it.claimed)).unwrap_or_default();
        self.polls.truncate(POLLS_MAX - 1);
        self.polls.push_front(Poll {
            nonce,
            singly,
            unsent,
            claimed,
            has_answered: false,
            is_served: false,
        });
    }
}

#[test]
fn a_poll_that_is_made_again_after_its_answer_waits_for_a_whole_quorum() {
    let (mut client, nonce) = (Client::default(), Nonce::default());
    let request = Request { nonce, singly: false, thorough: false, idle: false, guest: Some(4) };
    let mut ask_and_hear = |voters: &[NodeId]| {
        client.begin_poll(request);
        let voters = Members::from_iter(voters.iter().copied());
        let parts = vec![Tags { voted: Default::default(), voters, tags: vec![0] }];
        client.polls[0].claimed.add(&parts, 4);
        client.polls[0].unsent.insert((0, 0), parts);
        client.polls[0].take_parts(3, Height::default()).is_some()
    };
    // The second report replaces the first, so the follower gets too few tags.
    let sent = [&[0, 1][..], &[2], &[0], &[0, 1, 2]].map(&mut ask_and_hear);
    assert_eq!(sent, [false, true, false, true]);
}
