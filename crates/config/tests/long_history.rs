//! A roster with a long history needs little memory. This program has one test, since it counts the whole heap.

use std::collections::BTreeMap;

use peak_alloc::PeakAlloc;
use stillframe_config::{read_roster, write_roster};
use stillframe_core::NodeId;
use stillframe_core::Roster;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::pools::Terms;
use stillframe_core::roster::{Listing, Member};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const SITES: NodeId = 600;

fn keys(seed: NodeId) -> SecretKeys {
    SecretKeys::from_seed(&std::array::from_fn(|at| seed.to_le_bytes()[at % 2]))
}

/// Every site has a rating of its own, and each change lowers one.
fn rated_often() -> Roster {
    let member = |slot| Member {
        keys: keys(slot).public(),
        address: format!("site-{slot}:7500"),
        region: String::new(),
    };
    let members = (0..SITES).map(member).collect();
    let listing = Listing { cluster: [1; 16], number: 0, faults: 0, members, guests: vec![] };
    let operator = keys(SITES);
    let first = Roster::new(listing, Some(operator.public().signing)).unwrap();
    (0..200).fold(first, |roster, lowered| {
        let ratings = BTreeMap::from_iter((0..SITES).map(|it| (it, 500 - u64::from(it < lowered))));
        let terms = Terms { ratings: ratings.into(), ..Terms::new("line", 1000, 10) };
        roster.follow(&[roster.propose(vec![terms.into()]).sign(&operator)]).unwrap()
    })
}

/// What `work` returns, and the most bytes that it added to the heap.
fn with_peak<T>(work: impl FnOnce() -> T) -> (T, usize) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    (work(), HEAP.peak_usage() - before)
}

#[test]
fn a_long_history_of_ratings_takes_a_few_times_its_files_size() {
    let (roster, dir) = (rated_often(), tempfile::tempdir().unwrap());
    let path = dir.path().join("roster.toml");
    let ((), writing) = with_peak(|| write_roster(&path, &roster).unwrap());
    let (read, reading) = with_peak(|| read_roster(&path).unwrap());
    // The members' keys take the same room, however short the history.
    let replay = |number| with_peak(|| read.earlier(number).unwrap()).1;
    let replaying = replay(read.number()) - replay(1);
    assert_eq!(read.digest(), roster.digest());
    let text = std::fs::read_to_string(&path).unwrap();
    let size = text.len();
    assert!(
        writing < 4 * size && reading < 4 * size && replaying < size / 2,
        "{size} bytes took {writing} to write, {reading} to read and {replaying} to replay"
    );

    std::fs::write(&path, format!("{text}slip\n")).unwrap();
    let error = format!("{:#}", read_roster(&path).err().unwrap());
    assert!(error.contains(&format!("line {}", text.lines().count() + 1)), "{error}");
}
