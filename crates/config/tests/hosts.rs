//! Host lists as people save them.

use stillframe_config::hosts::{self, Host, HostList, add_guests, places};

fn parse(text: &str) -> anyhow::Result<HostList> {
    hosts::parse(text, &[])
}

fn read(text: &str) -> anyhow::Result<Vec<String>> {
    let places = places(&parse(text)?.hosts, 100)?;
    Ok(places.iter().map(|place| format!("{} {}", place.address, place.region)).collect())
}

#[test]
fn untidy_lists_read_like_a_clean_one() {
    for text in [
        "host,region,nodes\na.example,north,2\n10.0.0.2,south,1\n",
        "a.example north 2\n10.0.0.2  south   # the \"second site\n",
        "Our hosts;;\r\n\r\nNodes;Host Name;Region\r\n2;A.Example;North\r\n;;\r\n1;10.0.0.2;SOUTH",
        "# fleet\r\"a.example\", \"north\", 2.0\r10.0.0.2, south,\r",
        "host\tregion\tnotes\tnodes\na.example\tnorth\t#3, old\t2\n10.0.0.2\tsouth\t\t\n",
        "host,region,port\na.example,north,100\na.example:101,north\n10.0.0.2,south\n",
    ] {
        let clean = ["a.example:100 north", "a.example:101 north", "10.0.0.2:100 south"];
        assert_eq!(read(text).unwrap(), clean, "{text:?}");
    }
}

#[test]
fn ipv6_addresses_get_brackets() {
    assert_eq!(
        read("fd00::1\n[fd00::2]:7").unwrap(),
        ["[fd00::1]:100 default", "[fd00::2]:7 default"]
    );
}

#[test]
fn a_misspelt_heading_is_reported() {
    assert_eq!(parse("host,regoin\na,north").unwrap().labelled(), ["regoin"].into());
}

#[test]
fn other_columns_become_labels_unless_they_are_private_or_no_short_text() {
    let long = "x".repeat(65);
    let text = format!(
        "Host,Nodes,Site Name,Feeder,API token,_cost,Notes,Bell\na,2,\" Old  Quay\",7,t,1,{long},\u{7}\nb,1,,8"
    );
    let list = parse(&text).unwrap();
    assert_eq!(list.ignored, ["API token", "_cost", "Notes", "Bell"]);
    let places = stillframe_config::hosts::places(&list.hosts, 1).unwrap();
    let labels = Vec::from_iter(places.iter().map(|it| Vec::from_iter(it.labels.values())));
    assert_eq!(labels, [&["7", "Old Quay-1"][..], &["7", "Old Quay-2"], &["8"]]);
}

#[test]
fn mistakes_are_named() {
    for (text, cause) in [
        ("host,region,nodes\n\na,north,two", "line 3: Nodes is \"two\""),
        ("a1,north\nb c,south", "line 2: \"b c\" is neither"),
        ("10.0.0.256", "neither a host name nor an IP address"),
        ("a1,north\na1,north", "a1:100 is listed twice"),
        ("a1,north,1,x", "\"x\" is in no column"),
        ("host,ip\na,10.0.0.1", "two columns"),
        ("a:65535,north,2", "run past 65535"),
        ("a1,north,2\nTotal,,2", "a row of totals"),
        ("host\na.example\nErr:502", "line 3: \"Err:502\" is a formula"),
        ("# host,port\na.example,7", "line 1 has the headings in a comment"),
        ("host\n", "lists no host"),
    ] {
        let error = format!("{:#}", read(text).unwrap_err());
        assert!(error.contains(cause), "{text:?}: {error}");
    }
}

#[test]
fn a_numbered_host_is_no_heading() {
    assert_eq!(read("host1,north\nhost2,south").unwrap(), ["host1:100 north", "host2:100 south"]);
    assert_eq!(read("ip-10-0-0-1\nip-10-0-0-2").unwrap().len(), 2);
    assert_eq!(read("host,site\nhost1,zone1\nhost2,zone1").unwrap().len(), 2);
}

#[test]
fn an_unknown_heading_never_becomes_a_member() {
    for text in [
        "Server,Location\na.example,north\nb.example,south",
        "FQDN\na.example",
        "# fleet\n\nmachine;place\nquay;north",
        "Server,Region,Nodes\n10.0.0.1,north,2",
        "Server Name,Location\na.example,north",
        "Column1,Column2\nsite1,north\nsite2,south",
        "Server.Name,Region\na.example,north",
        "Srv.\na.example",
        "ipv4\n10.0.0.1\n10.0.0.2",
    ] {
        let error = format!("{:#}", read(text).unwrap_err());
        assert!(error.contains("could be a heading"), "{text:?}: {error}");
    }
    assert_eq!(read("host\nServer\nquay").unwrap(), ["server:100 default", "quay:100 default"]);
    for text in ["localhost\n10.0.0.2", "quay:7\nmill", "quay.example\nmill", "SITE1\nSITE2"] {
        assert_eq!(read(text).unwrap().len(), 2, "{text:?}");
    }
}

#[test]
fn a_word_for_a_total_or_a_placeholder_never_becomes_a_member() {
    let list = "host;region;nodes;port\nquay;north;1\nmill;north;1\ndune;north;1\n";
    for row in ["Summe;;3", "Gesamt;;3;7", "Totaal;;3", "TBD;south;1"] {
        let error = format!("{:#}", read(&format!("{list}{row}")).unwrap_err());
        assert!(error.contains("line 5") && error.contains("a placeholder"), "{row}: {error}");
    }
    for name in
        ["t.b.d.", "N.A.", "tbd.", "x.x.x.x", "10.0.0.x", "xxx.xxx.xxx.xxx", "0.0.0.0", "::"]
    {
        let error = format!("{:#}", read(&format!("{list}{name};south;1")).unwrap_err());
        assert!(error.contains("line 5") && error.contains("a placeholder"), "{name}: {error}");
    }
    assert_eq!(read(&format!("{list}tbd:7;south;1")).unwrap().len(), 4);
}

#[test]
fn a_row_that_stands_out_is_taken_and_named() {
    for (rows, name, rest) in [
        ("quay.example;north\nmill.example;north", "offen2", ";south;1"),
        ("10.0.0.1;north\nfe80::1;north", "site3", ";south;1;7"),
        ("site1;north\nsite2;north", "hq", ";south;1"),
        ("quay;north\nmill;north", "weir", ";;1"),
        ("quay;;2\nmill;;3", "dune", ";;5"),
        ("quay;north;2\nmill;north;3", "zwischensumme", ";north;5"),
        ("quay;north\nmill;north", "offen", ";north;1"),
        ("quay;north\nmill;north", "north-total", ";north;1"),
    ] {
        let list = |port| parse(&format!("host;region;nodes;port\n{rows}\n{name}{port}{rest}"));
        let (short, full) = (list("").unwrap(), list(":7").unwrap());
        let words = [(2, "quay".to_owned()), (3, "mill".to_owned())];
        let words = &words[..if rows.starts_with("quay;") { 2 } else { 0 }];
        assert_eq!((short.hosts.len(), short.odd), (3, [words, &[(4, name.to_owned())]].concat()));
        assert_eq!((full.hosts.len(), &full.odd[..]), (3, words));
    }
    assert_eq!(
        parse("host,region,nodes\nsite1,north,1\nsite2,north,1\nsite3,south,2").unwrap().odd,
        []
    );
}

#[test]
fn a_row_that_would_give_no_site_is_refused_by_its_line() {
    for (text, line, cause) in [
        ("name,host\nquay,a.example\n#N/A,b.example", 3, "a comment"),
        ("name;host\n#3;b.example\nquay;a.example", 2, "a comment"),
        ("name,host\nQuay,quay\n#REF!,mill", 3, "a comment"),
        ("name host\nquay a.example\n#3 b.example", 3, "a comment"),
        ("host,region\na.example,north\n#N/A,south", 3, "a comment"),
        ("a.example\n#BEZUG!", 2, "a comment"),
        ("a.example\n#Name?", 2, "a comment"),
        ("host,region\na.example,north\n########,south", 3, "a comment"),
        ("host,region\na.example,north\n#HIÁNYZIK,south", 3, "a comment"),
        ("host,region\na.example,north\n#Error,south", 3, "a comment"),
        ("name,owner,host\nquay,\",a.example\nmill,\",b.example", 3, "quotation mark"),
        ("name,town,host\nquay,York,a.example\n#3 Mill,\"Leeds, UK\",b.example", 3, "a comment"),
        ("name,town,host\nquay,York,a.example\n#3 Mill,Leeds,b example", 3, "a comment"),
        ("host\na.example\n########\nb.example", 3, "a comment"),
        ("host\na.example\n#HIÁNYZIK", 3, "a comment"),
        ("owner,town,host\n\",York,a.example\n\",\"Leeds, UK\",b.example", 3, "quotation"),
        ("name\u{fffd},host\nquay,a.example", 1, "UTF-8"),
        ("dune,a.example\nname,host\nquay,b.example", 1, "above the headings"),
        ("10.0.0.1\nhost,region\nquay,north", 1, "above the headings"),
        ("dune\nhost\nquay", 1, "above the headings"),
        ("dune,north\nhost,region\nquay.example,north", 1, "above the headings"),
        ("host,notes\na.example,\"new\nb.example,old", 2, "quotation mark"),
        ("host,notes\r\nquay,\"new\r\nmill,19\" rack\r\ndune,old", 3, "quotation mark"),
        ("host,notes\na.example,\"\nb.example,\"\nc.example,", 3, "quotation mark"),
        ("host,region,nodes\na.example,north,1\nb.example,\"south,2", 3, "quotation mark"),
    ] {
        let error = format!("{:#}", read(text).expect_err(text));
        assert!(error.contains(&format!("line {line}")) && error.contains(cause), "{error}");
    }
}

#[test]
fn titles_comments_and_notes_of_several_lines_still_read() {
    for text in [
        "Fleet\nExported on,9 January\nhost,notes\na.example,old",
        "host,notes\na.example,\"new inverter,\nchecked\n\"",
        "name,host\n\"Quay\n(north yard)\",a.example",
        "host,notes\na.example,\"firmware\nv2.1\"",
        "#TODO\nhost,notes\n#b.example,sold\na.example,19\" rack",
        "name,host\n# mill,b.example\n\"#3\",a.example",
    ] {
        assert_eq!(read(text).expect(text), ["a.example:100 default"]);
    }
}

#[test]
fn a_skipped_line_that_could_name_a_host_is_reported() {
    let list = parse("Fleet\nhost,region\n# our sites\n#b.example,south\na.example,north").unwrap();
    assert_eq!(list.skipped, [(1, "Fleet".to_owned()), (4, "b.example".to_owned())]);
}

#[test]
fn an_accent_makes_one_region_however_it_is_encoded() {
    let hosts = parse("host,region\na.example,Z\u{fc}rich\nb.example,Zu\u{308}rich").unwrap().hosts;
    assert_eq!(hosts[0].region, hosts[1].region);
}

#[test]
fn a_private_column_is_not_read_whatever_its_name() {
    let private = parse("host,_zone,_port,_count,_ip\na.example,secret,9,3,10.0.0.1").unwrap();
    assert_eq!(private.hosts, parse("host\na.example").unwrap().hosts);
}

#[test]
fn a_host_has_no_more_guests_than_its_ports_can_number() {
    let crowd = [Host::loopback(70_000)];
    let refusal = add_guests(&mut Vec::new(), &crowd).unwrap_err();
    assert!(refusal.to_string().contains("at most 16384 nodes"), "{refusal}");
}
