//! Lists of sites' names, labels and ratings, as people save them.

use stillframe_config::hosts::particulars::{Listed, parse};
use stillframe_core::Roster;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::roster::pools::Terms;

fn read(text: &str, pools: &[&str]) -> Result<Vec<String>, String> {
    let terms = pools.iter().map(|name| Terms::new(name, 100, 0).into()).collect();
    let operator = SecretKeys::from_seed(&[0; 32]);
    let roster = Roster::stand_in(4, 1).0.founded(terms, &operator).unwrap();
    let (sites, _) = parse(text, roster.pools()).map_err(|error| format!("{error:#}"))?;
    let outline = |Listed { host, slot, particulars, .. }| {
        format!("{host:?} {slot:?} {:?} {:?}", particulars.labels, particulars.ratings)
    };
    Ok(sites.into_iter().map(outline).collect())
}

#[test]
fn every_spelling_of_a_list_gives_the_same_sites() {
    let expected = [
        r#"None None {"feeder": "7", "name": "Müller home", "region": "north"} {"line": 10}"#,
        r#"None None {"feeder": "", "name": "Site", "region": ""} {}"#,
    ];
    for text in [
        "name,region,feeder,rating\nMüller home,north,7,10\nSite,,,",
        "Site list\r\n\r\nSite Name;Zone;Feeder;Rating:Line;Password\r\n\"Müller  home\";North;7;10.0;x\r\n;;\r\nSite\r\n",
        "# ours\nfeeder\trating\tNAME\tregion\n7\t10\tMu\u{308}ller home\tnorth\nfeeder\trating\tNAME\tregion\n\t\tSite",
    ] {
        assert_eq!(read(text, &["line"]).unwrap(), expected, "{text}");
    }
}

#[test]
fn hosts_slots_and_nodes_are_no_labels() {
    let sites = read("host,nodes,port,name,rating\nA.example:9,2,1,a,5", &[]).unwrap();
    assert_eq!(sites[1], r#"Some("a.example-2") None {"name": "a-2", "rating": "5"} {}"#);
    assert_eq!(read("slot feeder\n3 7", &[]).unwrap(), [r#"None Some(3) {"feeder": "7"} {}"#]);
}

#[test]
fn what_could_be_misread_is_refused_with_its_cause() {
    let long = format!("name,feeder\na,7\nb,{}", "7".repeat(65));
    for (text, cause) in [
        ("a,north,7", "it needs headings"),
        ("name,feeder", "it lists no site"),
        ("name,rating\na,5", "as in rating:line"),
        ("name,rating:lien\na,5", "no pool \"lien\""),
        ("name;rating:line\na;1.000", "line 2: the rating \"1.000\" is no whole number"),
        ("name;rating:line\na;1,5", "no whole number"),
        ("name,rating:line\na,1,000", "line 2: \"000\" is in no column"),
        ("name,feeder,Feeder\na,1,2", "repeats a column"),
        ("name,region,zone\na,1,2", "repeats a column"),
        ("slot,feeder\nTotal,2", "line 2: slot is \"Total\""),
        ("slot,nodes\n3,2", "several and no slot"),
        ("name,feeder\nM\u{fffd}ller,2", "line 2: the label \"name\""),
        (&long, "line 3: the label \"feeder\""),
    ] {
        let error = read(text, &["line", "bypass"]).unwrap_err();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn no_row_is_skipped_in_silence() {
    let sound = "name,rating,_note\nMill 4,10,new inverter\nMill 5,10,\nMill 6,10,\n";
    for (text, said) in [
        (sound.replace("new", "\"new"), "line 3 is inside a cell"),
        (sound.replace("new", "\"new").replace("5,10,", "5,10,\"old\""), "line 3 is inside"),
        (sound.replace("Mill 6", "#N/A"), "line 4 could be a comment"),
        (sound.replace("Mill 6", "#3"), "line 4 could be a comment"),
        ("slot;rating\n4;10\n#REF!;10".into(), "line 3 could be a comment"),
        ("slot,name,rating\n6,\"Farm,10\n7,\"Works\",900".into(), "line 3 is inside"),
        (format!("name,feeder\nMill 7,x\n{}", sound.replace("_note", "region")), "line 1 is above"),
        (format!("Mill 7,10\n{sound}"), "line 1 is above"),
        (format!("{sound}#3 Mill,10"), "line 5 could be a comment"),
        (format!("Mill 7,10,\n{sound}"), "line 1 is above the headings"),
    ] {
        let error = read(&text, &["line"]).expect_err(&text);
        assert!(error.contains(said), "{error}");
    }
    for text in [
        format!("Our homes,,\nAs of,last week,\n#updated weekly\n{sound}# Mill 7,10,\n"),
        sound.replace("new inverter", "\"new inverter,\nand a cable, which is red\""),
    ] {
        assert_eq!(read(&text, &["line"]), read(sound, &["line"]), "{text}");
    }
}
