//! Makes a changed message's signatures and tags good again, as far as the liar's own keys can.

use stillframe_core::crypto::Statement;
use stillframe_core::handover::Note;
use stillframe_core::lattice::{Equivocation, Published};
use stillframe_core::message::feed::Up;
use stillframe_core::message::{Frame, Goods, Lifeline, Nonce, Proof, Read, Share};
use stillframe_core::{Message, NodeId};

use crate::context::Context;

/// `scanners` are those of the last question that `to` has asked.
pub(super) fn sign(
    cx: &mut Context,
    to: NodeId,
    scanners: &[(NodeId, Nonce)],
    message: &mut Message,
) {
    match message {
        Message::Share(share) => sign_share(cx, share),
        Message::Plea(entry) => sign_entry(cx, entry),
        Message::Supply { goods: Goods::Entries(entries), .. } => {
            entries.iter_mut().for_each(|entry| sign_entry(cx, entry));
        }
        Message::Light(entries) => entries.iter_mut().for_each(|it| sign_entry(cx, &mut it.entry)),
        Message::Bundle(entries) => {
            for it in entries.iter_mut().filter(|it| it.slot == cx.me) {
                it.signature =
                    Published::sign(&cx.roster, &cx.keys, cx.me, it.seq, it.bytes.clone())
                        .signature;
            }
        }
        Message::Lifeline(lifeline) => {
            if let Lifeline::Ask { entry: Some(entry), .. } | Lifeline::Entry(entry) =
                &mut **lifeline
            {
                sign_entry(cx, entry);
            }
        }
        Message::Tunnel(tunnel) => {
            if let Frame::Up(_, Up::Publish(entry)) = &mut tunnel.frame {
                sign_entry(cx, entry);
            }
        }
        Message::Proofs(proofs) => proofs.iter_mut().for_each(|proof| sign_proof(cx, proof)),
        Message::Answer(answer) => {
            **answer = cx.kernel().witness().forge_answer(to, (**answer).clone());
        }
        Message::Read(Read::Stated { voted, tags, .. }) => {
            let witness = cx.kernel().witness().clone();
            let known =
                tags.iter_mut().zip(scanners).filter(|it| cx.roster.contact(it.1.0).is_some());
            known.for_each(|(tag, (id, nonce))| *tag = witness.forge_tag(*id, *nonce, *voted));
        }
        Message::Handover(note) => sign_note(cx, note),
        _ => {}
    }
}

pub(super) fn sign_entry(cx: &Context, entry: &mut Published) {
    // Another owner's signature is better than its own.
    if entry.slot == cx.me || !cx.roster.owners().contains(entry.slot) {
        *entry = Published::sign(&cx.roster, &cx.keys, entry.slot, entry.seq, entry.value.clone());
    }
}

/// Now and then it puts its name to the changed point, in place of making a good one.
fn sign_share(cx: &mut Context, share: &mut Share) {
    if cx.rng.u8(..16) > 0 {
        share.point = Share::forge(&cx.roster, &cx.keys, cx.me, share.subject).point;
    }
    share.signature = cx.keys.sign(share.signed_topic(&cx.roster));
}

fn sign_proof(cx: &mut Context, proof: &mut Proof) {
    match proof {
        Proof::BadShare(share) => sign_share(cx, share),
        Proof::Equivocation(Equivocation(first, second)) => {
            for it in [first, second].into_iter().filter(|it| it.entry.slot == cx.me) {
                it.signature = cx.keys.sign(Statement::Entry(&it.entry).topic(&cx.roster));
            }
        }
    }
}

fn sign_note(cx: &Context, note: &mut Note) {
    let share = |it: Statement| cx.keys.share(cx.me, it.topic(&cx.roster));
    let sign = |it: Statement| cx.keys.sign(it.topic(&cx.roster));
    match note {
        Note::Pledge(pledge) => {
            pledge.backing.sum = share(Statement::Back(pledge.rank)).sum;
            if let Some(commitment) = &mut pledge.commitment {
                commitment.sum = share(Statement::Commit(pledge.rank)).sum;
            }
        }
        Note::Closed(successor, signature) => *signature = sign(Statement::Closed(*successor)),
        Note::Unnamed { changes, word: Some(word), .. } => {
            let entered = changes.last().map_or(cx.roster.digest(), |it| it.change.digest());
            *word = sign(Statement::Entered(entered));
        }
        _ => {}
    }
}
