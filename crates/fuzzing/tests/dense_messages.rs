//! No message takes much more memory than its length. This program has one test, since it counts the whole heap.

use peak_alloc::PeakAlloc;
use stillframe_fuzzing::dense::{LISTS, assert_bounded, dense_message, empty_cells};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const BYTES: usize = 3 << 20;

#[test]
fn no_kind_of_message_takes_much_more_memory_than_its_length() {
    let has = |before: &[u8], item: &[u8]| {
        LISTS.iter().any(|(_, it)| it.before.starts_with(before) && it.item == item)
    };
    assert!(has(&[1, 0], &[8, 0, 0]) && has(&[3], &[1, 0, 0]), "the search misses short edits");
    println!("{} lists", LISTS.len());
    // An envelope changes nothing in what it holds.
    for (decode, list) in LISTS.iter().filter(|(_, it)| !it.before.starts_with(&[0, 0, 0, 0, 0, 1]))
    {
        // The longest list that is taken is the dearest.
        (0..8).any(|halved| assert_bounded(*decode, &list.filled_to(BYTES >> halved)));
    }
    for (bytes, is_true) in [(BYTES, false), (16 << 10, true)] {
        for (decode, message) in empty_cells(bytes) {
            assert_eq!(assert_bounded(decode, &message), is_true);
        }
    }
    let mut rng = fastrand::Rng::with_seed(0);
    (0..500).for_each(|_| dense_message(&[(); 24].map(|()| rng.u8(..))));
}
