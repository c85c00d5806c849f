//! Finds out that two processes hold one key, whether or not either writes its slot.
//!
//! Each process has a random **life**, and shows peers a **card** that names it. A peer hands each
//! card back at that member's next connection, so twins get each other's. Each then adds to its card
//! the other's life, and how old it was itself when it first saw that. A process that gets back its own
//! life on another's card knows that the other ran after it began. Both compare the same [`Title`]s,
//! so just one stops. Only the key makes cards, so no peer can stop a node that has no twin.

mod absence;
mod title;

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_api::Clock;
use stillframe_config::Config;
use stillframe_config::keys::random;
use stillframe_core::NodeId;
use stillframe_core::crypto::{SecretKeys, encode};
use stillframe_core::lattice::Seq;
use stillframe_core::timing::CHECK_EVERY;

use self::absence::Absence;
use self::title::Title;

/// After a process first meets a peer, a twin that runs has this long to be found out.
pub const PROBATION: Duration = Duration::from_secs(3);
const ROUND_TRIPS: u32 = 4;
const PROBATION_MAX: Duration = Duration::from_secs(10);

/// A peer sets this bit of [`Card::round_trip_ms`] if it has lately met the key in two places. The card
/// may be of the recipient's own last life, and says nothing of the other place.
const CONTESTED: u16 = 1 << 15;

type Life = [u8; 12];
/// Names the folder and the port that a process holds. Two that share either cannot both run.
type Place = [[u8; 4]; 2];

fn are_apart(one: Place, other: Place) -> bool {
    one[0] != other[0] && one[1] != other[1]
}

pub fn place(config: &Config) -> io::Result<Place> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let name = |file: fs::Metadata, port: String| {
        let hash = blake3::hash(&encode(&(&boot, file.dev(), file.ino(), port)));
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    };
    Ok([
        name(fs::metadata(config.folder.data())?, String::new()),
        name(fs::metadata("/proc/self/ns/net")?, config.peer_listen.to_string()),
    ])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Default)]
pub struct Card {
    face: Face,
    /// A keyed hash of the face.
    tag: [u8; blake3::OUT_LEN],
    /// Between its maker and the peer that hands it back, as that says.
    round_trip_ms: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Default)]
struct Face {
    life: Life,
    place: Place,
    /// When it began, in microseconds by its own wall clock. Beside a signed title, it is [`Title::packed`].
    born: u64,
    /// Another life with this key, or zeros.
    other: Life,
    /// What this life has to set against that one.
    title: Title,
}

impl Face {
    /// Each names the other.
    fn prevails_over(&self, twin: &Self) -> bool {
        // Copies of one folder have its take for a title, so the one that started first goes on.
        let lead = match self.title == twin.title && self.title.is_signed() {
            true => Title::lead_of_packed(self.born, twin.born),
            false => {
                self.title.lead_over(twin.title, i128::from(twin.born) - i128::from(self.born))
            }
        };
        (lead, self.life) > (0, twin.life)
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "another process is signing for slot {0} with this node's key, and this one gives way: \
     stop the copy, or replace the key if it was stolen"
)]
pub struct Twin(NodeId);

pub struct Twins {
    me: NodeId,
    key: [u8; 32],
    life: Life,
    pub place: Place,
    began: Instant,
    born: u64,
    first_met_at: Option<Instant>,
    /// This process's title by age against each other life with its key, and its title once it has signed.
    ages: HashMap<Life, Title>,
    signed: Option<Title>,
    /// Another process has written the slot since, so the next entry gives a new title.
    is_displaced: bool,
    clock: Clock,
    absence: Absence,
    /// Which of those each peer handed back last.
    returned: HashMap<NodeId, Life>,
    /// Whether one of them began in another place, and so may still run.
    has_rival: bool,
    /// Each peer's round trip to such a one, or zero.
    round_trips_ms: HashMap<NodeId, u16>,
    probation: Duration,
    must_give_way: bool,
    /// The card that each peer showed last.
    held: HashMap<NodeId, Card>,
    /// When each last showed one from another place than the one before.
    moved_at: HashMap<NodeId, Instant>,
    /// The life that each peer showed last by UDP.
    in_session: HashMap<NodeId, Life>,
    /// The peers that have shown another since, by TCP.
    replaced: BTreeSet<NodeId>,
}

impl Twins {
    pub fn new(me: NodeId, keys: &SecretKeys) -> Self {
        Self {
            me,
            key: blake3::derive_key("stillframe twin card key", &keys.signing_secret()),
            life: random(),
            place: [random(), random()],
            began: Instant::now(),
            born: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros()
                as u64,
            first_met_at: None,
            ages: HashMap::new(),
            returned: HashMap::new(),
            has_rival: false,
            round_trips_ms: HashMap::new(),
            probation: PROBATION,
            must_give_way: false,
            signed: None,
            is_displaced: false,
            clock: Clock::start(),
            absence: Absence::default(),
            moved_at: HashMap::new(),
            held: HashMap::new(),
            in_session: HashMap::new(),
            replaced: BTreeSet::new(),
        }
    }

    fn tag(&self, face: &Face) -> blake3::Hash {
        blake3::keyed_hash(&self.key, &encode(face))
    }

    fn face(&self, other: Life, age: Title) -> Face {
        // With no other life to name, the card stays the same, which spares handshakes a second try.
        let title = self.signed.filter(|_| other != Life::default()).unwrap_or(age);
        let born = if title.is_signed() { age.packed(self.born) } else { self.born };
        Face { life: self.life, place: self.place, born, other, title }
    }

    /// This process's card, and the one that goes back to `peer`.
    pub fn cards_for(&self, peer: NodeId) -> [Card; 2] {
        let named = self.returned.get(&peer).filter(|_| !self.absence.is_wary(self.clock.now()));
        let (other, age) = named.map(|life| (*life, self.ages[life])).unwrap_or_default();
        let face = self.face(other, age);
        let own = Card { face, tag: self.tag(&face).into(), round_trip_ms: 0 };
        let mut theirs = self.held.get(&peer).copied().unwrap_or_default();
        if self.moved_at.get(&peer).is_some_and(|at| at.elapsed() < PROBATION_MAX) {
            theirs.round_trip_ms |= CONTESTED;
        }
        [own, theirs]
    }

    /// Takes the seq of this process's last entry, or 0.
    pub fn note_signed(&mut self, seq: Seq) {
        if seq > 0 && (std::mem::take(&mut self.is_displaced) || self.signed.is_none()) {
            self.signed = Some(Title::signed(seq));
        }
    }

    /// R23: of two processes, the one with the higher take goes on. A card that has beaten an earlier
    /// title says nothing of this one.
    pub fn note_taken(&mut self, seq: Seq) {
        if self.signed.replace(Title::signed(seq)) != Some(Title::signed(seq)) {
            self.must_give_way = false;
        }
    }

    pub fn note_displaced(&mut self) {
        self.is_displaced = true;
    }

    /// Its view was the newest so long `ago`.
    pub fn note_fresh(&mut self, ago: Duration) {
        let now = self.clock.now();
        self.absence.note_fresh(now, now.saturating_sub(ago));
    }

    pub fn note_cut_off(&mut self) {
        self.absence.note_cut_off(self.clock.now());
    }

    pub fn has_rival(&self) -> bool {
        self.has_rival
    }

    /// Takes what `peer` made with [`Twins::cards_for`]. Returns whether it is another process than
    /// the last that spoke for that member.
    pub fn handle_cards(
        &mut self,
        peer: NodeId,
        [theirs, returned]: [Card; 2],
        round_trip: Duration,
    ) -> bool {
        let in_touch = self.first_met_at.get_or_insert_with(Instant::now).elapsed();
        self.round_trips_ms.entry(peer).or_default();
        let Card { face, tag, round_trip_ms } = returned;
        if self.tag(&face) == tag && face.life != self.life {
            if !self.ages.contains_key(&face.life) {
                self.absence.note_new_life(self.clock.now());
            }
            let age = Title::aged(self.began.elapsed(), in_touch);
            let age = *self.ages.entry(face.life).or_insert(age);
            self.returned.insert(peer, face.life);
            if are_apart(face.place, self.place) || round_trip_ms & CONTESTED != 0 {
                self.has_rival = true;
                self.round_trips_ms.insert(peer, round_trip_ms & !CONTESTED);
            }
            self.must_give_way |=
                face.other == self.life && face.prevails_over(&self.face(face.life, age));
        }
        if self.has_rival {
            self.probation = probation(self.round_trips_ms.values().copied().collect());
        }
        let life = theirs.face.life;
        match self.in_session.get(&peer).is_some_and(|last| *last != life) {
            true => self.replaced.insert(peer),
            false => self.replaced.remove(&peer),
        };
        // A greeting that changes costs a handshake by UDP another try, so the first measure stays.
        let measured = self.held.get(&peer).filter(|last| last.face.life == life);
        let latest = round_trip.as_millis().min(u128::from(!CONTESTED)) as u16;
        let round_trip_ms = measured.map_or(latest, |it| it.round_trip_ms);
        if self.held.get(&peer).is_some_and(|last| are_apart(last.face.place, theirs.face.place)) {
            self.moved_at.insert(peer, Instant::now());
        }
        self.held
            .insert(peer, Card { round_trip_ms, ..theirs })
            .is_some_and(|last| last.face.life != life)
    }

    /// Notes that `card` opens a session by UDP, and says whether the peer's earlier ones are another
    /// process's. That holds even if TCP has met this process first.
    pub fn begin_session(&mut self, peer: NodeId, card: &Card) -> bool {
        self.in_session.insert(peer, card.face.life).is_some_and(|last| last != card.face.life)
    }

    /// The peers whose sessions by UDP must end, since TCP has met another of their processes.
    pub fn take_replaced(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.replaced)
    }

    /// Whether this process may yet have to give way. If it signed, its twin would stop too (R2).
    pub fn is_on_probation(&self, now: Instant) -> bool {
        self.has_rival && self.first_met_at.is_some_and(|at| now < at + self.probation)
    }

    pub fn check(&self) -> Result<(), Twin> {
        if self.must_give_way { Err(Twin(self.me)) } else { Ok(()) }
    }
}

/// It goes by the median, so liars cannot hold up a process that has met a quorum.
fn probation(mut round_trips_ms: Vec<u16>) -> Duration {
    let middle = (round_trips_ms.len() - 1) / 2;
    let median = Duration::from_millis((*round_trips_ms.select_nth_unstable(middle).1).into());
    // A twin that is far from the peers has time to poll them, and to shake hands again.
    (CHECK_EVERY * 2 + median * ROUND_TRIPS).clamp(PROBATION, PROBATION_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process of member `me` that has run for `seconds`.
    fn process(me: NodeId, seconds: u64) -> Twins {
        let mut process = Twins::new(me, &SecretKeys::from_seed(&[me as u8; 32]));
        process.began -= Duration::from_secs(seconds);
        process.born -= seconds * 1_000_000;
        process
    }

    fn meet(one: &mut Twins, other: &mut Twins) {
        let (to_other, to_one) = (one.cards_for(other.me), other.cards_for(one.me));
        other.handle_cards(one.me, to_other, Duration::ZERO);
        one.handle_cards(other.me, to_one, Duration::ZERO);
    }

    #[test]
    fn one_peer_is_enough_to_stop_the_younger_twin_only() {
        let (mut peer, mut elder, mut younger) = (process(0, 60), process(1, 60), process(1, 0));
        for _ in 0..3 {
            meet(&mut peer, &mut elder);
            meet(&mut peer, &mut younger);
        }
        meet(&mut peer, &mut elder);
        assert!(younger.check().is_err() && elder.check().is_ok());
    }

    /// Whether each stops, if they saw each other at these ages, and their clocks gave these starts.
    /// It must be the same for copies of a folder that has a take.
    fn stops(seconds: [(u64, u64); 2]) -> [bool; 2] {
        let [bare, taken] = [None, Some(10)].map(|take| stops_with(seconds, take));
        assert_eq!(bare, taken, "with no take, and with one");
        bare
    }

    fn stops_with(seconds: [(u64, u64); 2], take: Option<Seq>) -> [bool; 2] {
        let mut twins = seconds.map(|(_, born)| Twins { born: born * 1_000_000, ..process(1, 0) });
        twins.iter_mut().for_each(|twin| twin.signed = take.map(Title::signed));
        let lives = [twins[1].life, twins[0].life];
        for ((twin, other), (age, _)) in twins.iter_mut().zip(lives).zip(seconds) {
            let age = Duration::from_secs(age);
            twin.ages.insert(other, Title::aged(age, age));
        }
        let mut peer = process(0, 0);
        (0..6).for_each(|turn| meet(&mut peer, &mut twins[turn % 2]));
        twins.map(|twin| twin.check().is_err())
    }

    #[test]
    fn the_later_stops_although_it_was_the_older_when_it_saw_the_other() {
        assert_eq!(stops([(2, 1000), (5, 1001)]), [false, true]);
        assert_eq!(stops([(5, 1001), (2, 1000)]), [true, false]);
    }

    #[test]
    fn clocks_that_the_ages_contradict_do_not_count() {
        // The copy's is slow. Then both count from a boot, as on machines that keep no time.
        assert_eq!(stops([(5, 4000), (1, 400)]), [false, true]);
        assert_eq!(stops([(5, 4000), (1, 3998)]), [false, true]);
        assert_eq!(stops([(900, 21), (2, 20)]), [false, true]);
    }

    #[test]
    fn a_slow_clock_does_not_count_if_both_have_only_just_met_their_peers() {
        let (mut peer, mut twins) = (process(0, 0), [process(1, 50), process(1, 30)]);
        twins[1].born -= 45_000_000;
        (0..6).for_each(|turn| meet(&mut peer, &mut twins[turn % 2]));
        assert_eq!(twins.map(|twin| twin.check().is_err()), [false, true]);
    }

    #[test]
    fn a_standby_that_has_signed_goes_on_since_its_original_must_stop() {
        for seq_of_original in [0, 10] {
            let (mut peer, mut twins) = (process(0, 60), [process(1, 60), process(1, 0)]);
            twins[0].note_signed(seq_of_original);
            twins.iter_mut().for_each(|twin| meet(&mut peer, twin));
            twins[1].note_signed(20);
            (0..4).for_each(|turn| meet(&mut peer, &mut twins[turn % 2]));
            assert_eq!(twins.map(|twin| twin.check().is_err()), [true, false]);
        }
    }

    #[test]
    fn the_higher_take_goes_on_and_of_equal_ones_the_older_process() {
        for (takes, stops) in
            [([11, 20], [true, false]), ([11, 10], [false, true]), ([10, 10], [false, true])]
        {
            let (mut peer, mut twins) = (process(0, 60), [process(1, 60), process(1, 0)]);
            twins.iter_mut().zip(takes).for_each(|(twin, seq)| twin.note_taken(seq));
            (0..6).for_each(|turn| meet(&mut peer, &mut twins[turn % 2]));
            assert_eq!(twins.map(|twin| twin.check().is_err()), stops);
        }
    }

    #[test]
    fn an_original_that_signs_again_once_it_is_displaced_goes_on_since_its_standby_must_stop() {
        let (mut peer, mut twins) = (process(0, 60), [process(1, 60), process(1, 0)]);
        twins[0].note_signed(10);
        twins[1].note_signed(20);
        twins[0].note_displaced();
        [0, 30].into_iter().for_each(|seq| twins[0].note_signed(seq));
        (0..6).for_each(|turn| meet(&mut peer, &mut twins[turn % 2]));
        assert_eq!(twins.map(|twin| twin.check().is_err()), [false, true]);
    }

    #[test]
    fn a_process_that_has_been_away_does_not_name_its_standby_at_once() {
        let names_it = |is_away: bool| {
            let (mut peer, mut original) = (process(0, 60), process(1, 60));
            // Either way it has had no fresh view, as when the fleet lacks a quorum.
            for second in (0..=5).step_by(if is_away { 5 } else { 1 }) {
                original.absence.note_fresh(Duration::from_secs(second), Duration::ZERO);
            }
            meet(&mut peer, &mut process(1, 0));
            meet(&mut peer, &mut original);
            original.cards_for(0)[0].face.other != Life::default()
        };
        assert_eq!([false, true].map(names_it), [true, false]);
    }

    #[test]
    fn a_copy_waits_at_each_start_even_if_it_gets_its_own_last_card_back() {
        let (mut peer, mut copy, began) = (process(0, 60), process(1, 0), Instant::now());
        meet(&mut peer, &mut process(1, 60));
        for _ in 0..3 {
            copy = Twins { place: copy.place, ..process(1, 0) };
            meet(&mut peer, &mut copy);
            assert!(copy.is_on_probation(began));
        }
    }

    #[test]
    fn just_one_of_two_that_start_together_stops_whatever_a_liar_hands_back() {
        let (mut peer, mut earlier) = (process(0, 0), process(1, 60));
        meet(&mut peer, &mut earlier);
        let mut twins = [process(1, 0), process(1, 0)];
        for turn in 0..8 {
            meet(&mut peer, &mut twins[turn % 2]);
            twins[turn % 2].handle_cards(2, [earlier.cards_for(2)[0]; 2], Duration::ZERO);
        }
        assert_ne!(twins[0].check().is_ok(), twins[1].check().is_ok());
    }

    #[test]
    fn no_card_of_an_earlier_process_stops_a_node_however_long_that_ran() {
        let (mut peer, mut cards) = (process(0, 1), Vec::new());
        for seconds in [5, 7, 2, 2, 9, 1] {
            let mut node = process(1, seconds);
            for _ in 0..3 {
                meet(&mut peer, &mut node);
                for card in cards.clone() {
                    node.handle_cards(0, [card, card], Duration::ZERO);
                    cards.extend(Some(node.cards_for(0)[0]).filter(|own| !cards.contains(own)));
                }
                cards.push(node.cards_for(0)[0]);
            }
            assert!(node.check().is_ok());
        }
    }

    #[test]
    fn only_a_process_that_follows_one_in_another_place_waits_and_only_at_its_start() {
        let (mut peer, mut first, began) = (process(0, 0), process(1, 0), Instant::now());
        let mut moved = Twins { place: [first.place[0], random()], ..process(1, 0) };
        let mut wiped = Twins { place: [random(), moved.place[1]], ..process(1, 0) };
        let mut copy = process(1, 0);
        for node in [&mut first, &mut moved, &mut wiped, &mut copy] {
            meet(&mut peer, node);
        }
        let waits = |at| [&first, &moved, &wiped, &copy].map(|node| node.is_on_probation(at));
        assert_eq!(waits(began), [false, false, false, true]);
        assert_eq!(waits(Instant::now() + PROBATION), [false; 4]);
    }

    #[test]
    fn a_process_waits_longer_for_one_that_most_peers_found_far_away() {
        let waits_seconds = |round_trips_ms: &[u64]| {
            let (original, mut copy) = (process(0, 60), process(0, 0));
            for (id, &ms) in (1..).zip(round_trips_ms) {
                let mut peer = process(id, 60);
                peer.handle_cards(0, original.cards_for(id), Duration::from_millis(ms));
                meet(&mut peer, &mut copy);
            }
            let met_at = copy.first_met_at.unwrap();
            (0..).find(|after| !copy.is_on_probation(met_at + Duration::from_secs(*after))).unwrap()
        };
        assert_eq!(waits_seconds(&[1000, 1000, 0]), 6);
        assert_eq!(waits_seconds(&[u64::MAX, 20]), 3);
        assert_eq!(waits_seconds(&[u64::MAX; 3]), 10);
    }

    #[test]
    fn twins_never_keep_sessions_side_by_side_whichever_way_they_were_met_first() {
        let (mut peer, elder, mut younger) = (process(0, 1), process(1, 60), process(1, 0));
        assert!(!peer.begin_session(1, &elder.cards_for(0)[0]));
        meet(&mut peer, &mut younger);
        assert_eq!(peer.take_replaced(), [1].into());
        assert!(peer.begin_session(1, &younger.cards_for(0)[0]));
        assert!(!peer.begin_session(1, &younger.cards_for(0)[0]));
        meet(&mut peer, &mut younger);
        assert!(peer.take_replaced().is_empty());
    }

    #[test]
    fn another_member_cannot_make_a_card() {
        let (mut liar, mut node) = (process(0, 1), process(1, 0));
        liar.ages.insert(node.life, Title::signed(Seq::MAX));
        liar.returned.insert(1, node.life);
        node.handle_cards(0, [liar.cards_for(1)[0]; 2], Duration::ZERO);
        assert!(node.check().is_ok() && !node.is_on_probation(node.began));
    }
}
