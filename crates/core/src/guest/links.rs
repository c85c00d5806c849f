//! A guest's connections to its gateways.
//!
//! Each guest has its own order of all the voters, so guests spread evenly, and no few liars can be the
//! only gateways of any. It keeps one link, and has more only while answers keep coming late.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use stillframe_kernel::DATE_HOLDS_FOR;

use super::GuestOutput;
use super::pace::{WAIT_MAX, crowd_time};
use crate::context::{Budget, doubled};
use crate::crypto::{Digest, hash_of};
use crate::ids::Id;
use crate::members::Members;
use crate::message::guest::ToGateway;
use crate::roster::SignedChange;
use crate::{NodeId, Roster, Time};

/// How many voters may have answered a guest's dials.
pub(super) const LINKS_MAX: usize = 3;
/// How many voters a guest may be connected to or dialling.
pub const DIALLED_MAX: usize = 256;
/// The same once one has answered. Handshakes may then be under way, which could fill a thin link.
const DIALLED_WITH_LINK_MAX: usize = 32;
pub(super) const HANDSHAKE_MAX: Duration = Duration::from_secs(4);
/// A gateway that holds a guest's ask says this often that it is busy, so its link is never silent for that long.
pub(crate) const BUSY_EVERY: Duration = Duration::from_secs(3);
/// While no voter is up, thousands of guests must not dial without pause.
pub const DIAL_EVERY: Duration = Duration::from_millis(250);
const DIALS_SAVED: u32 = DIALLED_WITH_LINK_MAX as u32;
/// When three gateways are all late, the fleet probably is, and handshakes would slow it further. So after
/// this many have given way to others, one more does only after [`HANDSHAKE_MAX`], or later in a large crowd.
const SWAPS_SAVED: u32 = 4;
/// When all three say that they are busy, only liars would make another one better. So two give way, and then one in
/// this time.
const BUSY_SWAP_EVERY: Duration = Duration::from_secs(30);
/// A site that is not listed yet may wait for weeks on a metered link. Each refusal adds [`DIAL_EVERY`] to its pause, up to this.
pub const UNLISTED_PAUSE_MAX: Duration = Duration::from_secs(20);

/// Numbers a guest's connections. None is used twice.
pub type LinkId = u64;

/// A guest tries the voters from the least distant on.
pub(crate) fn distance(guest: NodeId, voter: NodeId) -> Digest {
    hash_of("gateway", &(Id(guest), Id(voter)))
}

fn is_near(roster: &Roster, me: NodeId, voter: NodeId) -> bool {
    let region = &roster.listing().members[voter as usize].region;
    roster.location(me).is_some_and(|it| it.region == *region)
}

/// The order in which a guest tries the voters. A follower tries those of its own region first, but every third is
/// another, in case that region is down.
pub(crate) fn order_of(roster: &Roster, me: NodeId) -> VecDeque<NodeId> {
    let mut order = Vec::from_iter(roster.voters().iter());
    order.sort_by_cached_key(|voter| distance(me, *voter));
    let (mut near, mut far): (VecDeque<_>, VecDeque<_>) =
        order.into_iter().partition(|voter| is_near(roster, me, *voter));
    let next = |turn: usize| match turn % 3 {
        2 => far.pop_front().or_else(|| near.pop_front()),
        _ => near.pop_front().or_else(|| far.pop_front()),
    };
    (0..).map_while(next).collect()
}

struct Link {
    id: LinkId,
    voter: NodeId,
    /// When it was dialled, or last brought bytes.
    heard_at: Time,
    /// The voter's machine has taken the connection, so the dial stands in its line for handshakes.
    is_connected: bool,
    is_answered: bool,
    /// When its gateway last said that it is busy.
    busy_at: Option<Time>,
    /// What the changes that it has sent make of the guest's roster.
    ahead: Option<Arc<Roster>>,
}

#[derive(Default)]
pub(crate) struct Links {
    /// The voter to dial next is at the front.
    order: VecDeque<NodeId>,
    /// Those of a follower's own region, in their first order.
    near: Vec<NodeId>,
    /// The voters that have ever answered a dial, in the same way.
    reached: VecDeque<NodeId>,
    /// The first is asked first, and the rest are spares.
    open: Vec<Link>,
    /// It gives way to no other.
    kept: Option<LinkId>,
    dials: Budget,
    /// How many dials it has made since one was last answered.
    vain_dials: u32,
    /// How many of those a voter has taken, and then closed for want of room.
    turned_away: u32,
    /// The roster's [`crowd_time`], if the guest is one of that crowd.
    pub crowd: Duration,
    me: NodeId,
    swaps: Budget,
    busy_swaps: Budget,
    returns_until: Time,
    last_id: LinkId,
    last_number: u32,
    /// The roster of the last gateway that did not know the guest, until one has served it.
    pub unlisted_in: Option<u32>,
    /// The voters that have said so since then, and when it may next dial if they are too many to be liars.
    disowned_by: Members,
    pause: (Time, Duration),
    pub outputs: VecDeque<GuestOutput>,
}

impl Links {
    pub fn new(roster: &Roster, me: NodeId) -> Self {
        let mut links = Self { me, ..Self::default() };
        links.move_to(roster, me, None);
        links
    }

    /// Takes the voters of `roster`, and closes every link but `kept`, if that is to one of them.
    pub fn move_to(&mut self, roster: &Roster, me: NodeId, kept: Option<LinkId>) {
        self.order = order_of(roster, me);
        self.crowd = roster.light_gap(me).map_or(Duration::ZERO, |_| crowd_time(roster));
        self.near = self.order.iter().copied().filter(|it| is_near(roster, me, *it)).collect();
        self.reached.retain(|voter| roster.voters().contains(*voter));
        let is_to_voter = |id: &LinkId| {
            self.open.iter().any(|it| it.id == *id && roster.voters().contains(it.voter))
        };
        let kept = kept.filter(is_to_voter);
        Vec::from_iter(self.ids().filter(|id| Some(*id) != kept))
            .into_iter()
            .for_each(|id| self.close(id));
    }

    /// For a voter, which tries the others from the lowest `rank` on.
    pub fn rank<T: Ord>(&mut self, mut rank: impl FnMut(NodeId) -> T) {
        self.order.retain(|id| *id != self.me);
        self.order.make_contiguous().sort_by_cached_key(|id| rank(*id));
    }

    pub fn order(&self) -> VecDeque<NodeId> {
        self.order.clone()
    }

    pub fn ids(&self) -> impl Iterator<Item = LinkId> + '_ {
        self.open.iter().map(|link| link.id)
    }

    pub fn is_open(&self, id: LinkId) -> bool {
        self.ids().any(|open| open == id)
    }

    pub fn gateway(&self) -> Option<NodeId> {
        self.open.first().map(|link| link.voter)
    }

    pub fn voter(&self, id: LinkId) -> Option<NodeId> {
        self.open.iter().find(|link| link.id == id).map(|link| link.voter)
    }

    pub fn next_id(&mut self) -> LinkId {
        self.last_id += 1;
        self.last_id
    }

    pub fn next_number(&mut self) -> u32 {
        self.last_number = self.last_number.checked_add(1).unwrap_or(1);
        self.last_number
    }

    fn dialled_max(&self) -> usize {
        // A link from before the search may be dead, so only the dials since the last answer count.
        let has_link = self.vain_dials < DIALS_SAVED / 2;
        self.order.len().min(if has_link { DIALLED_WITH_LINK_MAX } else { DIALLED_MAX })
    }

    pub fn may_dial_at(&self) -> Time {
        let saved = DIAL_EVERY * DIALS_SAVED.max(self.order.len().min(DIALLED_MAX) as u32);
        self.dials.ready_at(saved).max(self.pause.0)
    }

    /// The voter at that link, which is under the roster with that `number`, does not know the guest.
    pub fn note_unlisted(&mut self, now: Time, id: LinkId, number: u32, roster: &Roster) {
        self.unlisted_in = Some(number);
        self.disowned_by.extend(self.voter(id));
        if self.disowned_by.len() > roster.faults() {
            let pause = UNLISTED_PAUSE_MAX.min(self.pause.1 + DIAL_EVERY);
            self.pause = (now + pause, pause);
        }
    }

    /// A voter has served the guest.
    pub fn note_listed(&mut self) {
        (self.unlisted_in, self.disowned_by, self.pause) = Default::default();
    }

    pub fn is_answered(&self, id: LinkId) -> bool {
        self.open.iter().any(|link| link.id == id && link.is_answered)
    }

    pub fn note_answered(&mut self, id: LinkId) {
        (self.vain_dials, self.turned_away) = (0, 0);
        if let Some(voter) = self.voter(id) {
            self.reached.retain(|it| *it != voter);
            self.reached.push_back(voter);
        }
        if self.open.iter().filter(|link| link.is_answered).count() >= LINKS_MAX {
            self.close(id);
        }
        self.open.iter_mut().for_each(|link| link.is_answered |= link.id == id);
    }

    pub fn heard_at(&self, id: LinkId) -> Option<Time> {
        self.open.iter().find(|link| link.id == id).map(|link| link.heard_at)
    }

    pub fn note_heard(&mut self, now: Time, id: LinkId) {
        for link in self.open.iter_mut().filter(|link| link.id == id) {
            (link.heard_at, link.is_connected) = (now, true);
        }
    }

    /// Counts the link's silence from `now`.
    pub fn extend(&mut self, now: Time, id: LinkId) {
        self.open.iter_mut().filter(|link| link.id == id).for_each(|link| link.heard_at = now);
    }

    pub fn note_busy(&mut self, now: Time, id: LinkId) {
        self.open.iter_mut().filter(|link| link.id == id).for_each(|link| link.busy_at = Some(now));
    }

    /// Whether its gateway has lately said that it is busy.
    pub fn is_busy(&self, now: Time, id: LinkId) -> bool {
        let busy_at = self.open.iter().find(|link| link.id == id).and_then(|link| link.busy_at);
        busy_at.is_some_and(|at| now < at + HANDSHAKE_MAX)
    }

    /// Whether its dials have lately gone unanswered, so that all guests are probably on their way back.
    pub fn is_returning(&self, now: Time) -> bool {
        now < self.returns_until
    }

    /// Whether it is busy, or a crowd is on its way back and stands in that voter's lines. A gateway cannot say
    /// that it is busy before the handshake, and one of 0.5.0 never does.
    pub fn seems_busy(&self, now: Time, id: LinkId) -> bool {
        let is_in_line = |it: &Link| it.id == id && (it.is_answered || it.is_connected);
        self.is_busy(now, id)
            || self.is_returning(now) && self.is_crowded() && self.open.iter().any(is_in_line)
    }

    /// Whether there are so many light sites that a late answer is most likely their doing.
    pub fn is_crowded(&self) -> bool {
        self.crowd * LINKS_MAX as u32 > DATE_HOLDS_FOR
    }

    /// On a thin link no view would ever end, unless one were left to. Its messages may then be far apart.
    pub fn keep(&mut self, now: Time, id: Option<LinkId>) {
        let may_live = |it: &&Link| now < it.heard_at + HANDSHAKE_MAX * 8;
        self.kept = id.filter(|id| self.open.iter().filter(may_live).any(|it| it.id == *id));
    }

    pub fn is_kept(&self, id: LinkId) -> bool {
        self.kept == Some(id)
    }

    fn make_way(&mut self, spare: Option<LinkId>) {
        let id = spare.or(self.ids().find(|id| !self.is_kept(*id)));
        id.into_iter().for_each(|id| self.close(id));
    }

    /// Dials the next voter, and one more for each dial that has reached no machine, since most voters may
    /// be behind NAT. If there is no room, `spare` gives way, or else the oldest dial.
    pub fn dial(&mut self, now: Time, spare: Option<LinkId>) {
        let answered = self.open.iter().filter(|it| it.is_answered).count();
        let lost = self.open.iter().filter(|it| !it.is_answered && !it.is_connected).count();
        let (most, gap) = (self.dialled_max(), HANDSHAKE_MAX.max(self.crowd / 2));
        let may_dial = if self.ids().filter(|id| self.is_busy(now, *id)).count() == self.order.len()
        {
            false
        } else if self.ids().filter(|id| self.seems_busy(now, *id)).count() >= LINKS_MAX {
            self.busy_swaps.try_spend(now, BUSY_SWAP_EVERY, BUSY_SWAP_EVERY)
        } else {
            self.open.len() - lost < LINKS_MAX
                || self.swaps.try_spend(now, gap, HANDSHAKE_MAX * SWAPS_SAVED)
        };
        if !may_dial {
            return;
        }
        if answered >= LINKS_MAX {
            self.make_way(spare);
        } else if self.open.len() >= most {
            // On a slow link, a handshake must be left the time to end.
            let oldest = self.open.iter().find(|link| !link.is_answered);
            match oldest.map(|link| (link.id, now >= link.heard_at + HANDSHAKE_MAX)) {
                Some((id, true)) => self.close(id),
                Some((_, false)) => {}
                None => self.make_way(spare),
            }
        }
        let count = (1 + lost).min(most.saturating_sub(self.open.len()));
        for turn in 0..count {
            // The first is always the next in the order, so that liars who answer cannot become the only ones tried.
            match turn {
                1.. if self.may_dial_at() > now => break,
                _ if turn % 2 == 1 && self.dial_reached(now) => {}
                _ => self.dial_next(now),
            }
        }
    }

    pub fn has_near(&self) -> bool {
        !self.near.is_empty()
    }

    pub fn is_near(&self, id: LinkId) -> bool {
        self.voter(id).is_some_and(|voter| self.near.contains(&voter))
    }

    /// Dials the first near voter that has no link and is not shunned, if there is one.
    pub fn dial_near(&mut self, now: Time, is_shunned: impl Fn(NodeId) -> bool) -> Option<LinkId> {
        let is_free =
            |id: &&NodeId| !is_shunned(**id) && self.open.iter().all(|it| it.voter != **id);
        let voter =
            *self.near.iter().find(is_free).filter(|_| self.open.len() < self.dialled_max())?;
        // A search need not come to it again until it has tried the rest.
        self.order.retain(|it| *it != voter);
        self.order.push_back(voter);
        self.open_link(now, voter);
        Some(self.last_id)
    }

    /// Dials a voter that has answered before, if one has no link.
    fn dial_reached(&mut self, now: Time) -> bool {
        let is_free = |voter: &NodeId| self.open.iter().all(|link| link.voter != *voter);
        let Some(at) = self.reached.iter().position(is_free) else { return false };
        self.open_link(now, self.reached[at]);
        self.reached.rotate_left(at + 1);
        true
    }

    /// A voter whose link is still silent when its turn comes again gets a new one. The old one may be dead, and
    /// liars that hang up at once would always leave room, so that it never had to give way.
    fn dial_next(&mut self, now: Time) {
        let link_to = |voter: NodeId| self.open.iter().find(|link| link.voter == voter);
        // In a crowd, a link that works may be silent for as long as the lines are.
        let silence = |it: &Link| HANDSHAKE_MAX.max(self.crowd * u32::from(it.is_answered));
        let is_free = |id: &NodeId| {
            link_to(*id).is_none_or(|it| now >= it.heard_at + silence(it) && !self.is_kept(it.id))
        };
        let at = self.order.iter().position(is_free).expect("there are more voters than links");
        let voter = self.order[at];
        if let Some(silent) = link_to(voter) {
            self.close(silent.id);
        }
        self.order.rotate_left(at + 1);
        self.open_link(now, voter);
    }

    fn open_link(&mut self, now: Time, voter: NodeId) {
        let id = self.next_id();
        self.dials.spend(now, self.dial_gap());
        // A guest that expects to be disowned again waits for the answer, however hasty its search is.
        self.pause.0 = self.pause.0.max(now + self.pause.1.min(WAIT_MAX));
        self.vain_dials = self.vain_dials.saturating_add(1);
        if self.vain_dials as usize > LINKS_MAX {
            self.returns_until = now + DATE_HOLDS_FOR + self.crowd * 2;
        }
        let (is_connected, is_answered, busy_at, ahead) = Default::default();
        self.open.push(Link {
            id,
            voter,
            heard_at: now,
            is_connected,
            is_answered,
            busy_at,
            ahead,
        });
        self.outputs.push_back(GuestOutput::Dial { link: id, voter });
    }

    /// A guest that no voter answers slows down, but only while it still tries them all within [`HANDSHAKE_MAX`].
    /// Each gap is drawn anew, so that guests who lost their links together do not return together.
    /// A large crowd slows down further and sooner, until it dials eight times as fast as gateways can seat it.
    fn dial_gap(&self) -> Duration {
        let most = DIAL_EVERY.max(HANDSHAKE_MAX / self.order.len().max(LINKS_MAX) as u32);
        let longest = doubled(DIAL_EVERY, self.vain_dials / DIALS_SAVED, most);
        let longest = longest.max(doubled(DIAL_EVERY, self.vain_dials / 4, self.crowd / 4));
        DIAL_EVERY + self.part_of(longest - DIAL_EVERY)
    }

    /// It is drawn anew after each dial.
    fn part_of(&self, whole: Duration) -> Duration {
        let draw = hash_of("dial", &(Id(self.me), self.last_id)).0[0];
        whole * draw.into() / u8::MAX.into()
    }

    /// The other end has closed the link. A voter that does so before the handshake has no room, and each further
    /// dial would cost it time. So a crowd soon dials only as fast as gateways can seat it.
    pub fn note_closed(&mut self, id: LinkId) {
        let is_turned_away = |it: &&Link| it.id == id && it.is_connected && !it.is_answered;
        if let Some(at) = self.open.iter().find(is_turned_away).map(|it| it.heard_at) {
            let most = doubled(DIAL_EVERY, self.turned_away * 2, Duration::MAX).min(self.crowd * 2);
            self.pause.0 = self.pause.0.max(at + self.part_of(most));
            self.turned_away = self.turned_away.saturating_add(1).min(DIALS_SAVED);
        }
        self.close(id);
    }

    pub fn send(&mut self, link: LinkId, message: ToGateway) {
        if self.is_open(link) {
            self.outputs.push_back(GuestOutput::Send { link, message });
        }
    }

    pub fn close(&mut self, id: LinkId) {
        let closed = self.open.extract_if(.., |link| link.id == id);
        self.outputs.extend(closed.map(|link| GuestOutput::Close(link.id)));
    }

    /// Replaces the link by a new one to the same voter.
    pub fn redial(&mut self, now: Time, id: LinkId) {
        let Some(voter) = self.voter(id) else { return };
        self.close(id);
        self.open_link(now, voter);
    }

    pub fn close_spares(&mut self, is_used: impl Fn(LinkId) -> bool) {
        let unused = Vec::from_iter(self.ids().skip(1).filter(|id| !is_used(*id)));
        unused.into_iter().for_each(|id| self.close(id));
    }

    /// The link has won a race, and is asked first from now on.
    pub fn prefer(&mut self, id: LinkId) {
        self.open.sort_by_key(|link| link.id != id);
    }

    /// Takes the next change that a gateway sends. `None` if it is false.
    pub fn follow(&mut self, id: LinkId, own: &Arc<Roster>, change: &SignedChange) -> Option<()> {
        let link = self.open.iter_mut().find(|link| link.id == id)?;
        let last = link.ahead.as_ref().unwrap_or(own);
        if change.change.number > last.number() {
            link.ahead = Some(last.follow(std::slice::from_ref(change)).ok()?.into());
        }
        Some(())
    }

    /// The rosters that links have led to, and have yet to prove.
    pub fn rosters_ahead(&self) -> impl Iterator<Item = &Arc<Roster>> {
        self.open.iter().flat_map(|link| &link.ahead)
    }

    pub fn take_ahead(&mut self, id: LinkId, own: &Roster) -> Option<Arc<Roster>> {
        let link = self.open.iter_mut().find(|link| link.id == id)?;
        link.ahead.take().filter(|ahead| ahead.number() > own.number())
    }
}

#[cfg(feature = "stand-in")]
#[test]
fn a_guest_dials_ever_more_rarely_once_more_than_f_voters_have_disowned_it() {
    let roster = Roster::stand_in(7, 1).0;
    let pause_after = |voters: NodeId| {
        let mut links = Links::new(&roster, 7);
        for voter in (0..voters).cycle().take(100) {
            let now = Time::from_secs(1000);
            links.open.clear();
            links.open_link(Time::ZERO, voter);
            links.note_unlisted(now, links.last_id, 0, &roster);
        }
        let pause = links.may_dial_at().saturating_sub(Time::from_secs(1000));
        links.note_listed();
        assert!(links.may_dial_at() < Time::from_secs(1000));
        pause
    };
    assert_eq!([2, 3].map(pause_after), [Duration::ZERO, UNLISTED_PAUSE_MAX]);
}

#[cfg(feature = "stand-in")]
#[test]
fn a_disowned_guest_dials_one_voter_after_each_pause() {
    let (roster, now) = (Roster::stand_in(4, 1).0, Time::from_secs(1000));
    let mut links = Links::new(&roster, 4);
    for voter in (0..4).cycle().take(20) {
        links.open_link(Time::ZERO, voter);
        links.note_unlisted(Time::ZERO, links.last_id, 0, &roster);
        links.close(links.last_id);
    }
    links.dial(now, None);
    assert_eq!(links.may_dial_at(), now + WAIT_MAX);
}
