//! A roster runs out of seqs.

use stillframe_core::Message;
use stillframe_core::crypto::Statement;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Ballot, Certificate, has_seq};
use stillframe_core::roster::number_at;
use stillframe_sim::ms;

use crate::script::{cluster, ids, is};

#[test]
fn scans_and_starts_go_on_and_a_change_brings_the_updates_back() {
    let (mut script, [b, x, y, z]) = cluster();
    // One certificate stands for years of rounds.
    let ballot = Ballot { round: (1 << 35) - 12, ..script.snapshot().certificate.ballot };
    let topic = Statement::Vote(&ballot).topic(&script.roster);
    let shares = Vec::from_iter((0..).zip(&script.keys).map(|(id, keys)| keys.share(id, topic)));
    let certificate = Certificate { ballot, votes: script.roster.add_up(shares.iter()) };
    script.send(b, &ids(&[x, y, z]), Message::Certificate(Box::new(certificate)));
    script.wait(ms(200));
    // R22: no member remembers its vote in it, so they make four more.
    assert_eq!(script.round(), ballot.round + 4);
    while has_seq(script.round() + 1) {
        let update = script.update(x);
        assert_eq!(number_at(script.answer(update).saved.unwrap().0), 0);
    }

    let (round, update, scan) = (script.round(), script.update(x), script.scan(y));
    script.answer(scan);
    script.wait(ms(3000));
    assert!(script.round() == round && script.clients.answer(update).is_none());
    script.restart(z);
    script.until("Z votes again", |world| is(world, z, Standing::Voting));

    let next = script.sign(&script.roster, &[]).unwrap();
    script.submit(y, &next);
    assert_eq!(number_at(script.answer(update).saved.unwrap().0), 1);
    script.finish(&[b, x, y, z]);
}
