mod restores;

use std::fs;
use std::path::Path;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::anchor::Anchor;
use crate::format::{
    BLOCK_BYTES, Header, Identity, SECTOR_BYTES, STAMP_BYTES, WIRE_8_VERSION, recover,
    recover_beside,
};
use crate::{Found, Locked, Log};

const IDENTITY: Identity = Identity { cluster: [1; 16], member: [2; 32] };
const MARK_BYTES: usize = 16;

/// Where [`written`] keeps the receipt from before the last group was synced.
const EARLIER_RECEIPT: &str = "receipt.earlier";

type Records = Vec<Vec<u8>>;

/// What a power cut does to the last group.
#[derive(Clone, Copy, Debug)]
enum Tear {
    /// Any of its sectors are lost.
    Sectors,
    /// It ends in junk.
    Junk,
    /// Any of its bytes are lost, and so is its end mark.
    BytesAndMark,
    /// Any of its bytes are wrong, with the stamps and the end mark in place.
    Flips,
    /// Any block that it touches is junk.
    Blocks,
}

fn open(folder: &Path, identity: Identity) -> anyhow::Result<(Log, Found)> {
    Log::open(Locked::take(folder)?, identity)
}

fn commit(log: &mut Log, checkpoint: bool, records: &Records) {
    log.commit(checkpoint, &records.iter().map(Vec::as_slice).collect::<Vec<_>>()).unwrap();
}

/// A log of `groups`, the first a checkpoint, and where each ends.
fn written(groups: &[Records]) -> (tempfile::TempDir, Vec<u8>, Vec<usize>) {
    let folder = tempfile::tempdir().unwrap();
    let (mut log, _) = open(folder.path(), IDENTITY).unwrap();
    let mut ends = Vec::new();
    for group in groups {
        fs::copy(folder.path().join("receipt"), folder.path().join(EARLIER_RECEIPT)).unwrap();
        commit(&mut log, ends.is_empty(), group);
        ends.push(recover(&fs::read(folder.path().join("log")).unwrap()).unwrap().end);
    }
    let bytes = fs::read(folder.path().join("log")).unwrap();
    (folder, bytes, ends)
}

/// Records of up to a few sectors, some of them all zeros.
fn groups() -> impl Strategy<Value = Vec<Records>> {
    let record =
        prop_oneof![vec(any::<u8>(), 0..40), vec(any::<u8>(), 0..900), vec(Just(0), 0..1200)];
    vec(vec(record, 1..3), 2..5)
}

fn read(folder: &tempfile::TempDir, name: &str) -> Vec<u8> {
    fs::read(folder.path().join(name)).unwrap()
}

/// Where the group after one that ends at `end` begins.
fn after(end: usize) -> usize {
    end.next_multiple_of(BLOCK_BYTES)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_cut_anywhere_keeps_every_group_before_it(groups in groups()) {
        let (_folder, bytes, ends) = written(&groups);
        let (all, header) = (groups.concat(), recover(&bytes).unwrap().header);
        for cut in ends[0]..=ends[ends.len() - 1] {
            let synced = ends.iter().rfind(|end| **end <= cut).unwrap();
            let found = recover_beside(&bytes[..cut], &header.encode_receipt(*synced as u64)).unwrap();
            let whole = ends.iter().filter(|end| **end - MARK_BYTES <= cut).count();
            prop_assert!(found.records.len() >= groups[..whole].concat().len());
            prop_assert_eq!(&found.records, &all[..found.records.len()]);
        }
    }

    #[test]
    fn a_flipped_bit_is_damage_or_loses_nothing(groups in groups(), bit in 0..8u8) {
        let (folder, mut bytes, ends) = written(&groups);
        let is_stamp = |at: usize| at >= SECTOR_BYTES && at % SECTOR_BYTES < STAMP_BYTES;
        let (receipt, mut start) = (read(&folder, "receipt"), 0);
        for end in ends {
            for at in start..after(end).min(end + 100) {
                bytes[at] ^= 1u8 << bit;
                for found in [recover(&bytes), recover_beside(&bytes, &receipt)] {
                    if at < end && !is_stamp(at) {
                        prop_assert!(found.is_err(), "a flip at byte {at} went unnoticed");
                    } else {
                        prop_assert_eq!(found.unwrap().records, groups.concat());
                    }
                }
                bytes[at] ^= 1u8 << bit;
            }
            start = after(end);
        }
    }

    #[test]
    fn no_write_touches_a_block_that_holds_synced_bytes(groups in groups()) {
        let (folder, ..) = written(&groups[..1]);
        for group in &groups[1..] {
            // What is written again, even with the same bytes, loses this.
            let mut before = read(&folder, "log");
            let end = recover(&before).unwrap().end;
            before[end..after(end)].fill(0x55);
            fs::write(folder.path().join("log"), &before).unwrap();
            commit(&mut open(folder.path(), IDENTITY).unwrap().0, false, group);
            prop_assert!(read(&folder, "log").starts_with(&before[..after(end)]));
        }
        prop_assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(groups.concat()));
    }

    #[test]
    fn a_torn_tail_needs_no_repair(
        groups in groups(),
        holes in vec(any::<Index>(), 1..6),
    ) {
        for tear in [Tear::Sectors, Tear::Junk, Tear::BytesAndMark, Tear::Flips, Tear::Blocks] {
            let (folder, mut bytes, ends) = written(&groups);
            let (start, end) = (after(ends[ends.len() - 2]), ends[ends.len() - 1]);
            for at in holes.iter().map(|hole| start + hole.index(end - start)) {
                let sector = at - at % SECTOR_BYTES;
                match tear {
                    Tear::Sectors => bytes[sector.max(start)..sector + SECTOR_BYTES].fill(0),
                    Tear::Junk => bytes[at..end].fill_with(|| fastrand::u8(..)),
                    Tear::BytesAndMark => {
                        bytes[at] = 0;
                        bytes[end - MARK_BYTES..].fill(0);
                    }
                    Tear::Flips => bytes[at] ^= 0x10,
                    Tear::Blocks => {
                        bytes[at - at % BLOCK_BYTES..][..BLOCK_BYTES].fill_with(|| fastrand::u8(..));
                    }
                }
            }
            fs::write(folder.path().join("log"), bytes).unwrap();
            fs::rename(folder.path().join(EARLIER_RECEIPT), folder.path().join("receipt")).unwrap();

            let (mut log, Found::Records(mut kept)) = open(folder.path(), IDENTITY).unwrap() else {
                panic!("a torn tail ({tear:?}) was taken for damage");
            };
            prop_assert!(kept.starts_with(&groups[..groups.len() - 1].concat()));
            prop_assert!(groups.concat().starts_with(&kept));

            commit(&mut log, false, &vec![b"later".to_vec()]);
            drop(log);
            kept.push(b"later".to_vec());
            prop_assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(kept));
        }
    }

    #[test]
    fn an_older_log_never_shows_through(groups in groups(), holes in vec(any::<Index>(), 0..6)) {
        // The older log has the same records in the same places, and more.
        let (folder, older, ends) = written(&[&groups[..], &groups[..]].concat());
        let (mut log, _) = open(folder.path(), IDENTITY).unwrap();
        commit(&mut log, true, &groups[0]);
        let (last, earlier) = groups.split_last().unwrap();
        earlier.iter().enumerate().for_each(|(at, group)| commit(&mut log, at == 0, group));
        let before = fs::read(folder.path().join("log")).unwrap();
        let receipt = read(&folder, "receipt");
        commit(&mut log, false, last);
        let mut bytes = fs::read(folder.path().join("log")).unwrap();
        let unused = ends[groups.len() - 1].next_multiple_of(4096)..ends[ends.len() - 1];
        prop_assert_eq!(bytes.get(unused.clone()), older.get(unused), "the file was not used again");
        prop_assert_eq!(recover(&bytes).unwrap().records, groups.concat());

        // A power cut leaves any sectors as they were.
        let (start, end) = (after(ends[groups.len() - 2]), ends[groups.len() - 1]);
        for sector in holes.iter().map(|hole| (start + hole.index(end - start)) / SECTOR_BYTES) {
            let sector = sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES;
            bytes[sector.clone()].copy_from_slice(&before[sector]);
        }
        let kept = recover_beside(&bytes, &receipt).unwrap().records;
        prop_assert!(kept.starts_with(&earlier.concat()) && groups.concat().starts_with(&kept));
    }

    #[test]
    fn noise_after_a_header_yields_no_record(noise in vec(any::<u8>(), 0..200)) {
        let bytes = [Header { identity: IDENTITY, salt: [7; 16] }.encode_as(WIRE_8_VERSION), vec![7; 16], noise].concat();
        prop_assert!(recover(&bytes).unwrap().records.is_empty());
    }
}

#[test]
fn a_lost_sector_before_the_last_group_is_damage() {
    let (_folder, bytes, ends) = written(&vec![vec![vec![1; 1500]]; 4]);
    let sectors =
        |end: &usize| (end - end % BLOCK_BYTES) / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
    for sector in ends[..3].iter().flat_map(sectors) {
        let mut bytes = bytes.clone();
        bytes[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        assert!(recover(&bytes).is_err(), "sector {sector}");
    }
}

#[test]
fn a_lost_sector_or_end_of_the_last_synced_group_is_damage() {
    let groups = vec![vec![vec![1; 1500]]; 3];
    let ends = written(&groups).2;
    for sector in after(ends[1]) / SECTOR_BYTES..ends[2].div_ceil(SECTOR_BYTES) {
        for lost_bytes in [SECTOR_BYTES, usize::MAX] {
            let (folder, mut bytes, _) = written(&groups);
            bytes[sector * SECTOR_BYTES..].iter_mut().take(lost_bytes).for_each(|byte| *byte = 0);
            fs::write(folder.path().join("log"), bytes).unwrap();
            assert!(
                matches!(open(folder.path(), IDENTITY).unwrap().1, Found::Damage(_)),
                "sector {sector}"
            );
        }
    }
}

#[test]
fn a_lost_sector_is_damage_even_if_the_receipt_is_lost_or_old() {
    let (folder, bytes, ends) = written(&vec![vec![vec![1; 1500]]; 3]);
    let old = recover(&bytes).unwrap().header.encode_receipt(ends[0] as u64);
    assert!(recover_beside(&bytes, &old).is_ok());
    for sector in after(ends[1]) / SECTOR_BYTES..ends[2].div_ceil(SECTOR_BYTES) {
        let mut bytes = bytes.clone();
        bytes[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
        assert!(recover(&bytes).is_err() && recover_beside(&bytes, &old).is_err(), "{sector}");
        assert!(recover_beside(&bytes, &read(&folder, EARLIER_RECEIPT)).is_ok());
    }
}

#[test]
fn a_released_log_is_converted_whole_even_with_a_torn_tail() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures");
    for name in ["disk-2", "disk-3"] {
        let bytes = fs::read(fixtures.join(name).join("node-0/data/log")).unwrap();
        let whole = recover(&bytes).unwrap();
        for (lost_bytes, lost_records) in [(0, 0), (MARK_BYTES + STAMP_BYTES + 1, 1)] {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join("log"), &bytes[..whole.end - lost_bytes]).unwrap();
            let kept = Found::Records(whole.records[..whole.records.len() - lost_records].to_vec());
            for _ in 0..2 {
                assert!(open(folder.path(), whole.header.identity).unwrap().1 == kept, "{name}");
                assert_eq!(recover(&read(&folder, "log")).unwrap().version, WIRE_8_VERSION);
                assert!(read(&folder, "log.before-upgrade") == bytes[..whole.end - lost_bytes]);
            }
        }
    }
}

#[test]
fn a_receipt_that_is_lost_garbled_or_for_another_log_condemns_nothing() {
    let (longer, ..) = written(&[vec![vec![1; 9000]]]);
    let groups = [vec![vec![1; 50]], vec![vec![2; 50]]];
    let (folder, ..) = written(&groups);
    let mut garbled = fs::read(folder.path().join("receipt")).unwrap();
    garbled[3] ^= 1;
    for receipt in [vec![], garbled, fs::read(longer.path().join("receipt")).unwrap()] {
        fs::write(folder.path().join("receipt"), receipt).unwrap();
        assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(groups.concat()));
    }
}

#[test]
fn a_group_may_end_anywhere_around_the_end_of_a_block() {
    let groups = Vec::from_iter((3980..4010).map(|length| vec![vec![1; length]]));
    let (folder, _, ends) = written(&groups);
    assert!(ends.iter().any(|end| end % BLOCK_BYTES == 0));
    assert!(open(folder.path(), IDENTITY).unwrap().1 == Found::Records(groups.concat()));
}

#[test]
fn checkpoints_reclaim_space() {
    let groups = [vec![vec![1; 500_000]], vec![vec![2; 700_000], vec![3; 9]]];
    let (folder, before, _) = written(&groups);
    assert!(recover(&before).unwrap().records == groups.concat());
    let (mut log, _) = open(folder.path(), IDENTITY).unwrap();
    // The two files take turns, and each shrinks once it has served as a short log.
    (0..3).for_each(|_| commit(&mut log, true, &vec![vec![3]]));
    let size = |name| folder.path().join(name).metadata().unwrap().len();
    assert_eq!(log.bytes(), size("log") + size("log.next"));
    assert!(log.bytes() < before.len() as u64 / 10);
    drop(log);
    assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(vec![vec![3]]));
}

#[test]
fn a_damaged_log_is_set_aside_for_good() {
    let (folder, mut bytes, _) = written(&[vec![vec![1; 50]], vec![vec![2; 50]]]);
    bytes[140] ^= 1;
    fs::write(folder.path().join("log"), &bytes).unwrap();
    assert!(matches!(open(folder.path(), IDENTITY).unwrap().1, Found::Damage(_)));
    assert_eq!(fs::read(folder.path().join("log.damaged")).unwrap(), bytes);
    assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(vec![]));
}

#[test]
fn the_remains_of_a_log_are_given_until_something_else_is_saved() {
    let (folder, mut bytes, ends) = written(&[vec![vec![1; 50]], vec![vec![2; 50]]]);
    bytes[after(ends[0])..].fill(0);
    fs::write(folder.path().join("log"), &bytes).unwrap();
    let remains = Found::Damage(vec![vec![1; 50]]);
    for is_new_log_lost in [false, true, false] {
        assert_eq!(open(folder.path(), IDENTITY).unwrap().1, remains);
        if is_new_log_lost {
            fs::remove_file(folder.path().join("log")).unwrap();
        }
    }
    open(folder.path(), IDENTITY).unwrap().0.commit(true, &[&[3]]).unwrap();
    assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(vec![vec![3]]));
}

#[test]
fn a_kept_log_is_never_replaced_or_kept_twice() {
    let folder = tempfile::tempdir().unwrap();
    let read = |name| fs::read(folder.path().join(name)).unwrap();
    for damaged in ["first", "second"] {
        fs::write(folder.path().join("log"), damaged).unwrap();
        assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Damage(vec![]));
    }
    for _ in 0..2 {
        open(folder.path(), IDENTITY).unwrap().0.keep_unusable().unwrap();
    }
    assert_eq!([read("log.damaged"), read("log.damaged.2")], [&b"first"[..], b"second"]);
    assert_eq!(recover(&read("log.damaged.3")), recover(&read("log")));
    assert!(!folder.path().join("log.damaged.4").exists());
}

#[test]
fn foreign_data_is_refused_untouched() {
    let header = |identity| Header { identity, salt: [7; 16] };
    for (bytes, cause) in [
        (
            header(Identity { cluster: [9; 16], ..IDENTITY }).encode_as(WIRE_8_VERSION),
            "another cluster",
        ),
        (
            header(Identity { member: [9; 32], ..IDENTITY }).encode_as(WIRE_8_VERSION),
            "another member",
        ),
        (header(IDENTITY).encode_as(99), "format 99"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("log"), &bytes).unwrap();
        let error = open(folder.path(), IDENTITY).err().unwrap().to_string();
        assert!(error.contains(cause), "{error}");
        assert_eq!(fs::read(folder.path().join("log")).unwrap(), bytes);
    }
}

#[test]
fn a_new_key_joins_the_first_cluster_that_it_meets() {
    let folder = tempfile::tempdir().unwrap();
    let unbound = Identity { cluster: Identity::NO_CLUSTER, ..IDENTITY };
    Log::create(Locked::take(folder.path()).unwrap(), unbound, &[b"first"]).unwrap();
    assert_eq!(open(folder.path(), IDENTITY).unwrap().1, Found::Records(vec![b"first".to_vec()]));
    assert!(open(folder.path(), Identity { cluster: [9; 16], ..IDENTITY }).is_err());
}

fn was_copy(folder: &Path) -> bool {
    open(folder, IDENTITY).unwrap().0.was_copy()
}

fn copy_files(from: &Path, to: &Path) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[test]
fn a_backup_that_is_written_over_the_log_is_a_copy_however_often_it_is_opened() {
    // The log alternates between two files, and one that lacks its receipt is written anew.
    for (checkpoints, has_receipt) in [(1, true), (2, true), (2, false)] {
        let ((folder, ..), backup) = (written(&[vec![vec![1]]]), tempfile::tempdir().unwrap());
        copy_files(folder.path(), backup.path());
        for _ in 0..checkpoints {
            commit(&mut open(folder.path(), IDENTITY).unwrap().0, true, &vec![vec![2]]);
        }
        assert!(!was_copy(folder.path()));
        // A file system's clock may tick only every 10 ms.
        std::thread::sleep(std::time::Duration::from_millis(20));
        copy_files(backup.path(), folder.path());
        if !has_receipt {
            fs::remove_file(folder.path().join("receipt")).unwrap();
        }
        assert!(was_copy(folder.path()) && was_copy(folder.path()));
    }
}

#[test]
fn a_released_log_is_anchored_where_it_is_first_opened() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures");
    for name in ["disk-2", "disk-3", "disk-4"] {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        copy_files(&fixtures.join(name).join("node-0/data"), first.path());
        let identity = recover(&read(&first, "log")).unwrap().header.identity;
        let was_copy = |folder| open(folder, identity).unwrap().0.was_copy();
        assert!(!was_copy(first.path()) && !was_copy(first.path()));
        fs::copy(first.path().join("log"), second.path().join("log")).unwrap();
        assert!(was_copy(second.path()));
    }
}

#[test]
fn without_a_birth_time_an_anchor_is_known_by_its_inode_or_its_last_change() {
    let made = Anchor { born: None, inode: 1, changed: (1, 0) };
    assert!(made.is_same(&Anchor { inode: 2, ..made }));
    assert!(made.is_same(&Anchor { changed: (2, 0), born: Some(1), ..made }));
    assert!(!made.is_same(&Anchor { inode: 2, changed: (2, 0), ..made }));
    assert!(!Anchor { born: Some(1), ..made }.is_same(&Anchor { born: Some(2), ..made }));
}
