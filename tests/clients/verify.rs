use std::process::{Command, Output};

use base64_simd::STANDARD as BASE64;
use stillframe_client::View;
use stillframe_config::{Folder, keys, read_roster};
use stillframe_core::NodeId;
use stillframe_core::crypto::{Digest, Statement, encode};
use stillframe_core::ids::Id;
use stillframe_core::lattice::{self, Certificate, Version};

use crate::common::{Cluster, PROGRAM};
use crate::{assert_fails, command, printed};

fn verify(cluster: &Cluster, saved: &[u8]) -> Output {
    let (scan, roster) = (cluster.dir.path().join("scan"), cluster.dir.path().join("roster.toml"));
    std::fs::write(&scan, saved).unwrap();
    Command::new(PROGRAM).arg("verify").arg(scan).arg("--roster").arg(roster).output().unwrap()
}

/// Makes the certificate and the id name the view as it now is, then applies `change`.
fn recertify(view: &mut View, change: impl FnOnce(&mut Certificate)) {
    let proof = view.proof.as_mut().unwrap();
    let mut certificate: Certificate =
        borsh::from_slice(&BASE64.decode_to_vec(&proof.certificate).unwrap()).unwrap();
    let lacking = |void| if void { Digest::VOID } else { Digest::default() };
    let versions = view.slots.iter().map(|slot| Version {
        seq: slot.seq,
        digest: slot.value.as_deref().map_or(lacking(slot.void), Digest::of),
    });
    let takes = proof.claims.iter().map(|text| {
        let (Id(cell), take): (_, Vec<u8>) =
            borsh::from_slice(&BASE64.decode_to_vec(text).unwrap()).unwrap();
        let (seq, body): (_, Vec<u8>) = borsh::from_slice(&take).unwrap();
        (cell, Version { seq, digest: Digest::of(&body) })
    });
    let whole = lattice::View::of(versions.collect()).with_annexes(takes.collect()).unwrap();
    certificate.ballot.view = whole.hash();
    view.id = hex::encode(certificate.ballot.view.0);
    change(&mut certificate);
    proof.certificate = BASE64.encode_to_string(encode(&certificate));
}

#[tokio::test]
async fn only_a_view_that_a_quorum_of_this_roster_signed_is_verified() {
    let mut cluster = Cluster::running(4).await;
    cluster.update(1, "1 MW").await;
    let saved = printed(command(&cluster, 2, &["scan", "--proof"]).output().unwrap());
    let cbor = cluster.client(3).with_proofs(true).scan_encoded().await.unwrap();
    (0..4).for_each(|node| cluster.kill(node));

    assert!(printed(verify(&cluster, saved.as_bytes())).starts_with("Verified"));
    let utf16: Vec<_> =
        format!("\u{feff}{saved}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    printed(verify(&cluster, &utf16));
    printed(verify(&cluster, &cbor));
    assert_fails(&verify(&Cluster::init(4), saved.as_bytes()), 1, "another cluster");
    assert_fails(&verify(&cluster, &saved.as_bytes()[..99]), 1, "not a saved scan");

    for (whole, cause) in [(saved.as_bytes(), "trailing"), (&cbor, "more bytes")] {
        assert_fails(&verify(&cluster, &[whole, whole].concat()), 1, cause);
    }
    for key in ["\"round\"", "\"certificate\"", "\"seq\""] {
        let noted = saved.replacen(key, &format!("\"sold\": \"9 MW\", {key}"), 1);
        assert_fails(&verify(&cluster, noted.as_bytes()), 1, "unknown field `sold`");
    }
    let noted = [&[cbor[0] + 1], &b"\x64sold\x649 MW"[..], &cbor[1..]].concat();
    assert_fails(&verify(&cluster, &noted), 1, "unknown field `sold`");

    let changed = |change: &dyn Fn(&mut View)| {
        let mut view: View = serde_json::from_str(&saved).unwrap();
        change(&mut view);
        verify(&cluster, &serde_json::to_vec(&view).unwrap())
    };
    let inflate = |view: &mut View| view.slots[1].value = Some("9 MW".into());
    assert_fails(&changed(&inflate), 1, "not the ones that were certified");
    assert_fails(&changed(&|view| view.slots[1].seq += 1), 1, "not the ones that were certified");
    assert_fails(&changed(&|view| view.slots[0].value = Some("1 MW".into())), 1, "slot 0");
    assert_fails(&changed(&|view| view.slots[1].slot = 2), 1, "out of order");
    assert_fails(&changed(&|view| view.slots.truncate(3)), 1, "3 slots");
    assert_fails(&changed(&|view| view.round += 1), 1, "is of round");
    assert_fails(&changed(&|view| view.restarted = Some(1)), 1, "last restart");
    let noted = |view: &mut View| view.proof.as_mut().unwrap().beyond = Some("9 MW".into());
    assert_fails(&changed(&noted), 1, "proof.beyond");
    assert_fails(&changed(&|view| view.proof = None), 1, "no proof");
    assert_fails(&changed(&|view| view.proof.as_mut().unwrap().roster = 1), 1, "roster number 1");
    let rehashed = |view: &mut View| {
        inflate(view);
        recertify(view, |_| ());
    };
    assert_fails(&changed(&rehashed), 1, "did not sign it");

    let voided = |view: &mut View| (view.slots[1].value, view.slots[1].void) = (None, true);
    assert_fails(&changed(&voided), 1, "not the ones that were certified");
    assert_fails(&changed(&|view| view.slots[1].void = true), 1, "slot 1");
    assert_fails(
        &changed(&|view| view.slots[0].void = true),
        1,
        "not the ones that were certified",
    );

    // With the members' own keys, three signatures pass and two do not.
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    let signed_by = |signers: NodeId, edit: &dyn Fn(&mut View)| {
        let sign = |certificate: &mut Certificate| {
            let topic = Statement::Vote(&certificate.ballot).topic(&roster);
            let share = |node: NodeId| {
                let path = Folder::of(cluster.dir.path(), node as usize).secret_key();
                keys::read_secret(&path).unwrap().share(node, topic)
            };
            certificate.votes = roster.add_up((0..signers).map(share).collect::<Vec<_>>().iter());
        };
        changed(&|view| {
            edit(view);
            recertify(view, sign);
        })
    };
    printed(signed_by(3, &|_| ()));
    printed(signed_by(3, &voided));
    assert_fails(&signed_by(2, &|_| ()), 1, "2 signers, and a quorum is 3");
}

#[tokio::test]
async fn chosen_slots_are_verified_without_the_others() {
    let cluster = Cluster::running(4).await;
    tokio::join!(cluster.update(1, "1 MW"), cluster.update(2, "2 MW"), cluster.update(3, "3 MW"));
    let scan = |slots| {
        printed(command(&cluster, 2, &["scan", "--proof", "--slots", slots]).output().unwrap())
    };
    for slots in ["0-1", "3", "1,3", "0-3"] {
        let said = printed(verify(&cluster, scan(slots).as_bytes()));
        assert!(said.starts_with("Verified") && said.contains(&format!("({slots})")), "{said}");
    }
    let saved = scan("0-1");
    assert!(!saved.contains(&BASE64.encode_to_string("2 MW")));
    let fails = |cause, change: fn(&mut View)| {
        let mut view = serde_json::from_str(&saved).unwrap();
        change(&mut view);
        assert_fails(&verify(&cluster, &serde_json::to_vec(&view).unwrap()), 1, cause);
    };
    fails("not the ones that were certified", |view| view.slots[1].value = Some("9 MW".into()));
    fails("not the ones that were certified", |view| view.slots[1].seq += 2);
    fails("not the ones that were certified", |view| {
        (view.slots[1].slot, view.chosen) = (2, "0,2".parse().ok());
        view.proof.as_mut().unwrap().claims.clear();
    });
    fails("not the ones that were certified", |view| {
        view.slots.push(stillframe_client::Slot { slot: 2, ..Default::default() });
        view.chosen = "0-2".parse().ok();
    });
    fails("not the chosen ones", |view| view.slots.truncate(1));
    fails("this roster has 4", |view| view.chosen = None);
    fails("path is missing", |view| view.proof.as_mut().unwrap().path = None);
}
