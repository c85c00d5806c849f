//! Serves the followers that have dialled a voter, or another follower.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use super::difference::{Difference, Differences};
use super::gateway::{Client, Gateway};
use super::rations::{Rank, Rations, Work};
use super::referrals::{Referrals, Share, Subscriber};
use super::shares::Shares;
use super::subscription::Subscription;
use super::tray::{Offer, SharedTray};
use super::window::Window;
use crate::context::Budget;
use crate::crypto::Digest;
use crate::message::Position;
use crate::message::feed::{Beat, Down, Up};
use crate::message::guest::{ToGateway, ToGuest};
use crate::read::Board;
use crate::roster::SigningKey;
use crate::{GatewayOutput, NodeId, Roster, SeatId, Snapshot, Time, Tuning};

/// Long enough for a follower on a thin link to fetch a large change. Meanwhile those views share ever less with the newest.
const EARLIER_KEPT_ROUNDS: u64 = 128;
/// A follower's last connection may be dead without either end's knowing.
const SEATS_EACH_MAX: usize = 2;
/// A correct follower sends under 200 messages a second, and one that sends this many is closed.
const MESSAGE_COSTS: Duration = Duration::from_millis(2);
/// A paused feeder reads all that came meanwhile at once.
const MESSAGES_SAVED: u32 = 2000;
/// A subscription can begin with the packing of every value.
const SUBSCRIPTION_COSTS: Duration = Duration::from_millis(500);
/// The follower unpacks each message while the next is on its way.
const PIECE_BYTES: usize = 16 << 10;

#[derive(Default)]
enum Feed {
    #[default]
    None,
    Asked {
        number: u32,
        base: Option<Digest>,
        is_whole: bool,
    },
    Running(Subscription),
}

impl Feed {
    fn is_whole(&self) -> bool {
        match self {
            Self::None => false,
            Self::Asked { is_whole, .. } => *is_whole,
            Self::Running(subscription) => subscription.is_whole,
        }
    }
}

#[derive(Default)]
struct Seat {
    key: SigningKey,
    guest: NodeId,
    /// It is a voter in follower mode, and comes through its peer's node.
    is_voter: bool,
    /// The roster that its messages are under, and the newest that it has been shown.
    roster: Option<u32>,
    shown_roster: u32,
    /// The last roster that it has been told needs its vote.
    called_to: u32,
    position: Option<Position>,
    heard_at: Time,
    messages: Budget,
    subscriptions: Budget,
    feed: Feed,
    window: Window,
    share: Share,
    client: Client,
    rank: Rank,
    /// Its newest poll and its newest entry, until they are allowed.
    poll: Option<Up>,
    entry: Option<Up>,
}

impl Seat {
    fn is_listed_in(&self, roster: &Roster) -> bool {
        roster.guest(self.guest).map_or(self.is_voter, |it| it.keys.signing == self.key)
    }

    /// The roster allows no light site every view.
    fn is_served_under(&self, Offer { roster, .. }: &Offer) -> bool {
        self.roster == Some(roster.number())
            && self.is_listed_in(roster)
            && !is_light_site(roster, self.guest)
    }
}

fn is_light_site(roster: &Roster, guest: NodeId) -> bool {
    roster.is_light(guest) && !roster.is_follower(guest)
}

/// It is driven like a [`Gateway`](crate::Gateway), and also whenever its waker is woken. Its driver need not
/// say what has been sent, but must close a seat that leaves hundreds of turns' messages unread.
pub struct Feeder {
    tray: SharedTray,
    /// What the tray had at the last look.
    offer: Offer,
    /// The last views of the roster before, which followers hold until they have learned of this one.
    earlier: Arc<VecDeque<Arc<Snapshot>>>,
    /// Only a voter has one.
    gateway: Option<Gateway>,
    bytes_per_second: u64,
    waker: Waker,
    seats: BTreeMap<SeatId, Seat>,
    seats_max: usize,
    differences: Differences,
    referrals: Referrals,
    rations: Rations,
    shares: Shares,
    rng: ChaCha20Rng,
    outputs: VecDeque<GatewayOutput>,
    deadline: Time,
}

impl Feeder {
    pub(crate) fn at_voter(
        board: Arc<Board>,
        tuning: Tuning,
        waker: Waker,
        entropy: [u8; 32],
    ) -> Self {
        let feeder = Self::at_follower(board.tray.clone(), &tuning, waker, entropy);
        Self { gateway: Some(Gateway::new(board, tuning)), ..feeder }
    }

    /// For the voters that are away. It runs in the node's own turns, and refers no one.
    pub(crate) fn for_voters(board: Arc<Board>, tuning: Tuning, entropy: [u8; 32]) -> Self {
        let tray = board.voters_tray.clone();
        let feeder = Self::at_voter(board, tuning, Waker::noop().clone(), entropy);
        Self { tray, bytes_per_second: u32::MAX.into(), ..feeder }
    }

    pub(crate) fn handle_voter(&mut self, id: SeatId, voter: NodeId) {
        let rank = Rank { place: 0, guest: voter };
        self.seats.insert(id, Seat { guest: voter, is_voter: true, rank, ..Seat::default() });
    }

    pub(crate) fn at_follower(
        tray: SharedTray,
        tuning: &Tuning,
        waker: Waker,
        entropy: [u8; 32],
    ) -> Self {
        let offer = Offer::empty(tray.lock().offer.roster.clone());
        Self {
            tray,
            offer,
            gateway: None,
            bytes_per_second: tuning.feed_bytes_per_second,
            waker,
            seats: BTreeMap::new(),
            seats_max: usize::MAX,
            earlier: Arc::default(),
            differences: Differences::default(),
            referrals: Referrals::default(),
            rations: Rations::default(),
            shares: Shares::default(),
            rng: ChaCha20Rng::from_seed(entropy),
            outputs: VecDeque::new(),
            deadline: Time::MAX,
        }
    }

    /// Keeps it to as many connections as its driver can hold.
    pub fn with_seats(self, seats_max: usize) -> Self {
        Self { seats_max, ..self }
    }

    pub fn seats(&self) -> usize {
        self.seats.len()
    }

    pub fn subscribers(&self) -> usize {
        self.seats.values().filter(|it| matches!(it.feed, Feed::Running(_))).count()
    }

    /// What each connected guest has last said of itself, and when anything last came from it. One with two seats has
    /// its newer last.
    pub fn positions(&self) -> impl Iterator<Item = (NodeId, Position, Time)> {
        self.seats.values().filter_map(|it| Some((it.guest, it.position?, it.heard_at)))
    }

    /// Follows the site to its present roster, and takes what it offers there.
    fn look(&mut self) {
        while let Some(next) = self.gateway.as_ref().and_then(Gateway::successor) {
            let last = self.tray.lock().offer.recent.clone();
            // A roster may end before any follower has had a view of it.
            if !last.is_empty() {
                self.earlier = last;
            }
            (self.tray, self.gateway) = (next.board.tray.clone(), Some(next));
        }
        let mut tray = self.tray.lock();
        tray.on_change.get_or_insert_with(|| self.waker.clone());
        tray.waker = (!self.seats.is_empty()).then(|| self.waker.clone());
        let old = std::mem::replace(&mut self.offer, tray.offer.clone());
        drop(tray);
        let is_past =
            |it: &Arc<Snapshot>| it.round() > self.offer.roster.first_round() + EARLIER_KEPT_ROUNDS;
        if self.seats.is_empty() && self.offer.roster.followers() == 0
            || self.offer.recent.front().is_some_and(is_past)
        {
            Arc::make_mut(&mut self.earlier).clear();
        }
        if old.roster.digest() != self.offer.roster.digest() {
            self.differences = Differences::default();
            let is_running = |seat: &&mut Seat| matches!(seat.feed, Feed::Running(_));
            self.seats.values_mut().filter(is_running).for_each(|seat| seat.feed = Feed::None);
        }
    }

    /// The holder of `key` has connected. A full feeder closes an observer's seat, or else a follower's second, or else
    /// that of the follower that ranks it lowest.
    pub fn handle_seat(&mut self, id: SeatId, key: SigningKey) {
        self.look();
        let roster = &self.offer.roster;
        let Some(guest) = roster.guest_id(&key) else {
            self.send(id, ToGuest::Unlisted(roster.number()));
            return self.outputs.push_back(GatewayOutput::Close(id));
        };
        // There may be thousands of light sites. One that has been a follower may not know of its new role,
        // and gets the news from a voter.
        let may_lack_news = || self.gateway.is_some() && roster.main_slots().contains(guest);
        if is_light_site(roster, guest) && !may_lack_news() {
            return self.outputs.push_back(GatewayOutput::Close(id));
        }
        let rank = Rank::of(roster, guest, self.gateway.as_ref().map(Gateway::id));
        self.seats.insert(id, Seat { key, guest, rank, ..Seat::default() });
        let own = self.seats.iter().rev().filter(|(_, seat)| seat.key == key).nth(SEATS_EACH_MAX);
        let is_followers = |it: &Seat| roster.is_follower(it.guest) && it.is_listed_in(roster);
        let least_needed = || {
            let newest = BTreeMap::from_iter(self.seats.iter().map(|(id, it)| (it.guest, id)));
            self.seats
                .iter()
                .max_by_key(|(id, it)| (!is_followers(it), newest[&it.guest] != *id, it.rank.place))
        };
        let surplus = own.or_else(|| (self.seats.len() > self.seats_max).then(least_needed)?);
        if let Some((&surplus, _)) = surplus {
            self.close(surplus);
        }
    }

    pub fn handle_closed(&mut self, id: SeatId) {
        self.seats.remove(&id);
    }

    fn close(&mut self, id: SeatId) {
        self.outputs.extend(self.seats.remove(&id).map(|_| GatewayOutput::Close(id)));
    }

    fn send(&mut self, seat: SeatId, message: impl Into<ToGuest>) {
        self.outputs.push_back(GatewayOutput::Send { seat, message: message.into(), bytes: 0 });
    }

    pub fn handle_message(&mut self, now: Time, id: SeatId, message: ToGateway) {
        self.look();
        let ToGateway::Feed(message) = message else { return self.close(id) };
        let Some(seat) = self.seats.get_mut(&id) else { return };
        if !seat.messages.try_spend(now, MESSAGE_COSTS, MESSAGE_COSTS * MESSAGES_SAVED) {
            return self.close(id);
        }
        seat.heard_at = now;
        match message {
            Up::Ping { roster, position } => {
                seat.position = Some(position);
                if seat.roster < Some(roster) {
                    seat.roster = Some(roster);
                    (seat.feed, seat.client, seat.poll, seat.entry) = Default::default();
                }
                let height = self.offer.recent.front().map(|it| it.height());
                let may_double = self.offer.roster.is_follower(seat.guest);
                self.send(id, Down::Pong(height.unwrap_or_default()));
                if may_double && self.gateway.as_ref().is_some_and(|it| it.has_room(now)) {
                    self.send(id, Down::ROOM);
                }
            }
            Up::Subscribe { number, base, is_whole } => {
                seat.feed = Feed::Asked { number, base, is_whole }
            }
            Up::Unsubscribe => seat.feed = Feed::None,
            Up::Received(receipt) => seat.window.note_received(now, receipt),
            Up::Poll { .. } => {
                self.shares.note_ask(now, seat.guest);
                seat.poll = Some(message);
                self.serve_poll(now, id);
            }
            Up::Publish(_) => {
                seat.entry = Some(message);
                self.serve_entry(now, id);
            }
            Up::CallRound => self.pass_to_gateway(id, message),
        }
    }

    fn is_allowed(&mut self, now: Time, rank: Rank, work: Work) -> bool {
        let ready_at = self.rations.ready_at(now, rank, work);
        self.is_due(now, ready_at)
    }

    /// A poll also waits for this voter to enter the guest's roster, since the guest does not repeat it.
    fn serve_poll(&mut self, now: Time, id: SeatId) -> Option<()> {
        let seat = self.seats.get_mut(&id).filter(|it| it.is_served_under(&self.offer))?;
        let gateway = self.gateway.as_ref().filter(|_| seat.poll.is_some())?;
        let allowed = self.shares.take(now, seat.rank, &gateway.board.admission());
        let reach = allowed.map_err(|at| self.deadline = self.deadline.min(at)).ok()?;
        let poll = seat.poll.take()?;
        let client = (seat.guest, &mut seat.client);
        self.outputs.extend(gateway.poll(now, client, (poll, reach), &self.tray));
        Some(())
    }

    fn serve_entry(&mut self, now: Time, id: SeatId) -> Option<()> {
        let is_ready = |it: &&Seat| it.entry.is_some() && it.is_served_under(&self.offer);
        let rank = self.seats.get(&id).filter(is_ready)?.rank;
        self.is_allowed(now, rank, Work::Entry).then_some(())?;
        self.rations.spend(now, rank, Work::Entry, Duration::ZERO);
        let entry = self.seats.get_mut(&id)?.entry.take()?;
        self.pass_to_gateway(id, entry);
        Some(())
    }

    fn pass_to_gateway(&mut self, id: SeatId, message: Up) {
        let Some(seat) = self.seats.get(&id) else { return };
        let gateway = self.gateway.as_ref().filter(|_| seat.is_served_under(&self.offer));
        match gateway.map(|it| it.handle(seat.guest, message)) {
            Some(Ok(wake)) => self.outputs.extend(wake),
            Some(Err(())) => self.close(id),
            None => {}
        }
    }

    /// Does all the work that events, time and the site have made due.
    pub fn advance(&mut self, now: Time) {
        self.look();
        self.deadline = Time::MAX;
        let voter = || self.gateway.as_ref().map(|it| (it.id(), it.board.desk().hidden_voters));
        self.rations.review(now, &self.offer.roster, voter);
        let waiting = self.seats.iter().filter(|(_, it)| it.poll.is_some() || it.entry.is_some());
        for id in Vec::from_iter(waiting.map(|it| *it.0)) {
            self.serve_poll(now, id);
            self.serve_entry(now, id);
        }
        // A follower that has only the main slots cannot feed these, and they go back to a voter.
        let unfed =
            self.seats.iter().filter(|(_, it)| it.feed.is_whole() && self.offer.is_partial());
        Vec::from_iter(unfed.map(|it| *it.0)).into_iter().for_each(|id| self.close(id));
        let mut seats = std::mem::take(&mut self.seats);
        // Scans wait for these, and no view must be packed first.
        self.answer(&mut seats);
        for (id, seat) in &mut seats {
            if seat.is_served_under(&self.offer) && !self.offer.recent.is_empty() {
                self.feed(now, *id, seat);
            }
        }
        let fed = seats.iter_mut().filter(|(_, it)| matches!(it.feed, Feed::Running(_)));
        let subscribers = fed.map(|(seat, it)| {
            let has_address =
                self.offer.roster.location(it.guest).is_some_and(|it| !it.address.is_empty());
            let can_feed = has_address && it.window.is_quick();
            Subscriber {
                seat: *seat,
                id: it.guest,
                can_feed,
                is_whole: it.feed.is_whole(),
                share: &mut it.share,
            }
        });
        for (seat, other) in self.referrals.review(now, self.bytes_per_second, subscribers) {
            self.send(seat, Down::Refer(other));
        }
        self.seats = seats;
    }

    fn answer(&mut self, seats: &mut BTreeMap<SeatId, Seat>) {
        let Some(gateway) = self.gateway.take() else { return };
        let reports = self.tray.lock().take_reports();
        let newest = gateway.newest_roster();
        let marks = gateway.board.desk().marks.clone();
        for (id, seat) in &mut *seats {
            let known = seat.roster.map(|it| it.max(seat.shown_roster));
            let behind = known.filter(|it| *it < newest);
            if let Some((news, newest)) = behind.and_then(|it| gateway.news_since(it)) {
                seat.shown_roster = newest;
                news.into_iter().for_each(|it| self.send(*id, it));
            } else if seat.is_served_under(&self.offer) {
                let answers = gateway.answer((seat.guest, &mut seat.client), &reports, &marks);
                answers.into_iter().for_each(|it| self.send(*id, it));
            } else if let Some(known) = known.filter(|_| !seat.is_voter)
                && gateway.roster().voters().contains(seat.guest)
            {
                // H18: the roster that promotes it may get no certificate without its vote.
                let told = std::mem::replace(&mut seat.called_to, gateway.roster().number());
                let changes = gateway.roster().changes().iter().skip(known.max(told) as usize);
                changes.for_each(|it| self.send(*id, ToGuest::Change(it.clone().into())));
            }
        }
        let awaited = seats.values().flat_map(|it| it.client.awaited()).collect();
        self.tray.lock().await_only(&awaited);
        self.gateway = Some(gateway);
    }

    fn is_due(&mut self, now: Time, at: Time) -> bool {
        self.deadline = self.deadline.min(if at > now { at } else { Time::MAX });
        at <= now
    }

    fn feed(&mut self, now: Time, id: SeatId, seat: &mut Seat) {
        if let Feed::Asked { number, base, is_whole } = seat.feed {
            let paid_at = seat.subscriptions.ready_at(SUBSCRIPTION_COSTS * 4);
            if !self.is_due(now, paid_at.max(seat.window.opens_at())) {
                return;
            }
            seat.subscriptions.spend(now, SUBSCRIPTION_COSTS);
            let (new, receipt) = (
                Subscription::from_base(&self.offer, &self.earlier, base, is_whole),
                self.rng.next_u32(),
            );
            self.send(id, Down::Begin { number, has_base: new.last().is_some(), receipt });
            seat.window.note_sent(now, receipt, 0);
            seat.feed = Feed::Running(new);
        }
        let Feed::Running(subscription) = &mut seat.feed else { return };
        loop {
            if let Some(certificate) = subscription.next_certificate(&self.offer) {
                let (wave_at, period) = self.offer.beat;
                let [wave_in_micros, period_micros] = [wave_at.saturating_sub(now), period]
                    .map(|it| it.as_micros().try_into().unwrap_or(u32::MAX));
                let beat = Beat { wave_in_micros, period_micros };
                self.send(id, Down::Certified(certificate.into(), beat));
            }
            let view = subscription.next_view(&self.offer, !seat.window.is_slow());
            let Some(view) = view.filter(|_| self.is_due(now, seat.window.opens_at())) else {
                return;
            };
            let work = if subscription.last().is_some() { Work::View } else { Work::WholeView };
            if !self.is_allowed(now, seat.rank, work) {
                return;
            }
            let (last, is_whole) = (subscription.last(), subscription.is_whole);
            // R17: a poll dates only a certificate that comes soon after it. A guest of 0.5.0 ignores this.
            let is_certified = self.offer.recent.front().is_some_and(|it| Arc::ptr_eq(it, &view));
            if is_certified && !seat.is_voter && (last.is_none() || seat.window.is_slow()) {
                self.send(id, ToGuest::InForce(view.certificate.clone().into()));
            }
            let difference = self.differences.between(&self.offer, last, &view, is_whole);
            let (receipt, bytes) = self.send_cells(id, &difference);
            seat.window.note_sent(now, receipt, bytes);
            let sending =
                Duration::from_secs_f64(bytes as f64 / self.bytes_per_second.max(1) as f64);
            self.rations.spend(now, seat.rank, work, sending);
            seat.share.must_stay |=
                subscription.is_behind(&self.offer) || seat.window.is_very_far();
            seat.share.bytes += bytes * usize::from(difference.from.is_some());
            subscription.note_sent(&self.offer, view);
        }
    }

    /// Returns the view's receipt, and its bytes.
    fn send_cells(&mut self, id: SeatId, difference: &Difference) -> (u32, usize) {
        let (mut cells, mut bytes, receipt) = (Vec::new(), 0, self.rng.next_u32());
        if let Some(path) = &difference.path {
            bytes += borsh::object_length(path).unwrap_or_default();
            self.send(id, Down::Path(path.clone().into()));
        }
        for cell in &difference.cells {
            if (bytes + cell.bytes()) / PIECE_BYTES > bytes / PIECE_BYTES && !cells.is_empty() {
                self.send(id, Down::Cells { cells: std::mem::take(&mut cells), receipt: None });
            }
            bytes += cell.bytes();
            cells.push(cell.clone());
        }
        self.send(id, Down::Cells { cells, receipt: Some(receipt) });
        (receipt, bytes)
    }

    pub fn poll_output(&mut self) -> Option<GatewayOutput> {
        self.outputs.pop_front()
    }

    /// When to call [`Feeder::advance`] if nothing happens first.
    pub fn deadline(&self) -> Time {
        self.deadline
    }
}

#[cfg(all(test, feature = "stand-in"))]
mod tests {
    use super::*;
    use crate::crypto::SecretKeys;
    use crate::roster::{FIRST_OBSERVER, Follower, GuestEdit, GuestKeys, Limits};

    const LIGHT: NodeId = 6;

    fn keys(id: NodeId) -> GuestKeys {
        (&SecretKeys::stand_in(id, 0).public()).into()
    }

    /// Slots 4 and 5 are followers'.
    fn feeder(seats: usize) -> Feeder {
        let follower = |id| Follower { keys: keys(id), location: Default::default() };
        let edits = vec![
            GuestEdit::Follow([4, 5].map(follower).into()),
            GuestEdit::Admit(vec![keys(LIGHT)], Some(Limits::default())),
            GuestEdit::Admit(vec![keys(FIRST_OBSERVER)], None),
        ];
        let tray = SharedTray::at_follower(Roster::stand_in_with(4, 1, edits).0.into());
        Feeder::at_follower(tray, &Tuning::default(), Waker::noop().clone(), [0; 32])
            .with_seats(seats)
    }

    fn closed(feeder: &mut Feeder) -> Vec<SeatId> {
        let outputs = std::iter::from_fn(|| feeder.poll_output());
        outputs
            .flat_map(|it| if let GatewayOutput::Close(seat) = it { Some(seat) } else { None })
            .collect()
    }

    #[test]
    fn no_other_guest_keeps_a_follower_out_and_no_follower_has_three_seats() {
        let mut feeder = feeder(3);
        for (seat, id) in (0..).zip([LIGHT, FIRST_OBSERVER, 4, 4, 4, 5, 5]) {
            feeder.handle_seat(seat, keys(id).signing);
        }
        assert_eq!(closed(&mut feeder), [0, 2, 1, 5]);
    }

    #[test]
    fn a_follower_that_sends_without_pause_is_closed() {
        let mut feeder = feeder(3);
        for (seat, gap) in [(4, MESSAGE_COSTS), (5, MESSAGE_COSTS / 4)] {
            feeder.handle_seat(seat.into(), keys(seat).signing);
            for count in 0..MESSAGES_SAVED * 2 {
                feeder.handle_message(gap * count, seat.into(), ToGateway::Feed(Up::Unsubscribe));
            }
        }
        assert_eq!(closed(&mut feeder), [5]);
    }
}
