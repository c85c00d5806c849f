//! A difference of a few bytes can unpack to the largest value.

use stillframe_core::crypto::Work;
use stillframe_core::lattice::seq_of;
use stillframe_core::message::Pushed;
use stillframe_core::{Message, NodeId, VALUE_BYTES_MAX};
use stillframe_sim::ms;

use crate::fleet::Fleet;

const VICTIM: NodeId = 0;
const LIAR: NodeId = 1;

#[test]
fn unpacking_is_rationed() {
    let mut fleet = Fleet::new(4);
    fleet.write_until(LIAR, fleet.round() + 1);
    fleet.take_over(&[LIAR]);
    fleet.lose(|parcel, _| parcel.from != LIAR);
    // A Zstandard frame of one block, which repeats one byte (RFC 8878).
    let length = VALUE_BYTES_MAX as u32;
    let block = (length << 3 | 0b011).to_le_bytes();
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0xa0][..], &length.to_le_bytes(), &block[..3], &[7]];
    let (base, seq) = (fleet.watch.snapshot(VICTIM).unwrap().view.seq(LIAR), seq_of(fleet.round()));
    let bomb = Pushed { slot: LIAR, seq, signature: [0; 64], base, bytes: frame.concat().into() };
    let work = Work::of(|| {
        for _ in 0..1000 {
            fleet.send(LIAR as usize, &[VICTIM], Message::Bundle(vec![bomb.clone()]));
            fleet.wait(ms(1));
        }
    });
    // Each value that is unpacked is hashed. A second's worth may be saved up.
    let rate = fleet.setup.tuning.wave_bytes_per_second;
    assert!((rate..3 * rate).contains(&work.hashed_bytes), "{} bytes", work.hashed_bytes);
}
