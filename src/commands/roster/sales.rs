//! Compares the periods that a change frees of doubt with what the fleet has sold.

use anyhow::{Result, bail};
use stillframe_cli::Saved;
use stillframe_client::Client;
use stillframe_core::roster::Edit;
use stillframe_core::roster::pools::PoolEdit;
use stillframe_core::{NodeId, Roster};
use stillframe_reserve::{Objection, Seen, objection};

/// C5: refuses the last change of `next` if a scan speaks against its `--free-from`.
pub async fn check_word(next: &Roster, client: &Client, is_first_try: bool) -> Result<()> {
    let outcome = match is_first_try {
        true => "was not submitted",
        false => "may come into force by an earlier try. It was not sent again",
    };
    let mut edits = next.changes().last().into_iter().flat_map(|it| &it.change.edits);
    let has_word = edits.any(|it| matches!(it, Edit::Pool(PoolEdit::FreeFrom { .. })));
    let Some(current) = next.earlier(next.number() - 1).filter(|_| has_word) else { return Ok(()) };
    let scan = async {
        // The operator's pass shows only slots that are asked for. A choice of all is the whole view.
        let all = client.clone().with_slots((0..current.slots() as NodeId).collect());
        let mut view = all.with_proofs(true).scan().await?;
        let Some(proof) = view.proof.as_mut().filter(|it| it.roster == current.number()) else {
            return Ok(None);
        };
        (view.chosen, proof.path) = (None, None);
        Saved::check(view, next).map(Some)
    };
    let saved = match scan.await {
        Ok(Some(saved)) => saved,
        // The change is in force already.
        Ok(None) => return Ok(()),
        Err(error) => bail!(
            "roster {} {outcome}, for --free-from could not be compared with the fleet's \
             sales. Try again, or if you are sure of it, run `stillframe roster submit \
             --trust-free-from`. The scan failed: {error:#}",
            next.number()
        ),
    };
    let Some(seen) = Seen::of(current.into(), &saved.snapshot, None) else { return Ok(()) };
    for pool in next.pools().all() {
        if let Some(Objection { free, slot, sold }) = objection(&seen, pool) {
            bail!(
                "roster {} {outcome}: --free-from {}={free} looks too early, for slot {} has \
                 a claim on period {sold}. Run `stillframe roster withdraw`, and sign the change with \
                 a later period. If yours is right, run `stillframe roster submit --trust-free-from`",
                next.number(),
                pool.terms.name,
                next.title(slot)
            );
        }
    }
    Ok(())
}
