//! Numbers, pointers and sums, against figures worked out in other ways.

use serde_json::{Value, json};
use stillframe_totals::{Decimal, Exclusion, Formula, Pointer, SLOTS_MAX, Slot, Tally, Totals};

fn number(field: &str, json: &str) -> Option<String> {
    field.parse::<Pointer>().unwrap().number_in(json.as_bytes()).map(|it| it.to_string())
}

fn formula(field: &str) -> Formula {
    Formula { field: field.parse().unwrap(), ..Formula::default() }
}

fn slots(count: usize) -> impl Iterator<Item = Slot> {
    (0..count as u32).map(|slot| Slot { slot, version: (1, 0), excluded: None })
}

fn add_up(tally: &mut Tally, values: &[&str]) -> Totals {
    tally.add_up(7, slots(values.len()), |slot| Some(values[slot as usize].as_bytes()))
}

#[test]
fn numbers_are_read_exactly_in_every_spelling() {
    for (text, exact) in [
        ("0", "0"),
        ("-0.0", "0"),
        ("1200", "1200"),
        ("-12.50", "-12.5"),
        ("1.5e3", "1500"),
        ("15E-1", "1.5"),
        ("1e+2", "100"),
        ("0e999999", "0"),
        ("1e-400", "0"),
        ("0.30000000000000004", "0.3"),
        ("0.0000000000005", "0.000000000001"),
        ("-5e-13", "-0.000000000001"),
        ("5e-14", "0"),
        ("0.9999999999995", "1"),
        ("18446744073709551615", "18446744073709551615"),
        ("\u{feff} 7\r\n", "7"),
        (&format!("0.{}1e101", "0".repeat(100)), "1"),
    ] {
        assert_eq!(number("", text).as_deref(), Some(exact), "{text}");
    }
    let too_large = ["1e20", "-1e20", "1e308", "1e99999999999", &"9".repeat(60_000)];
    for text in
        ["", "\"5\"", "true", "null", "[5]", "NaN", "05", "5 5", "5,0"].iter().chain(&too_large)
    {
        assert_eq!(number("", text), None, "{text}");
    }
    for text in ["", "-", ".", "e5", "1e", "1,5", "--1", "1.2.3", "inf"] {
        assert!(text.parse::<Decimal>().is_err(), "{text}");
    }
}

#[test]
fn pointers_find_what_a_parsed_tree_has() {
    let text =
        r#"{"a": {"b": [1, {"c": 2}, 3]}, "a/b": 4, "~": 5, "": 6, "\u0064": 7, "0": 8, "~1": 9}"#;
    let tree: Value = serde_json::from_str(text).unwrap();
    let found = ["/a/b/0", "/a/b/1/c", "/a/b/2", "/a~1b", "/~0", "/", "/d", "/0", "/~01"];
    let absent = ["", "/a", "/a/b/3", "/a/b/02", "/a/b/+2", "/a/b/-", "/d/e", "/x", "/A/b/0"];
    for field in found.iter().chain(&absent) {
        let expected = tree.pointer(field).and_then(Value::as_i64).map(|it| it.to_string());
        assert_eq!(expected.is_some(), found.contains(field), "{field}");
        assert_eq!(number(field, text), expected, "{field}");
        assert_eq!(field.parse::<Pointer>().unwrap().to_string(), *field);
    }
    assert!("battery.kw".parse::<Pointer>().unwrap_err().ends_with("as in /battery/kw"));
    for field in ["/a~", "/a~2", &"/a".repeat(33), &format!("/{}", "a".repeat(256))] {
        assert!(field.parse::<Pointer>().is_err(), "{field}");
    }
}

#[test]
fn a_value_that_parsers_would_read_differently_has_no_number() {
    for text in [r#"{"kw":1,"kw":2}"#, r#"{"kw":1,"\u006bw":2}"#, r#"{"kw":1"#, r#"{"kw":1}}"#] {
        assert_eq!(number("/kw", text), None, "{text}");
    }
    let deep = format!(r#"{{"x":{}{},"kw":1}}"#, "[".repeat(30_000), "]".repeat(30_000));
    assert_eq!(number("/kw", &deep).as_deref(), Some("1"));
}

#[test]
fn a_sum_neither_rounds_nor_overflows_and_survives_json() {
    let totals = add_up(&mut Tally::new(formula("")), &["0.1", "9e19", "0.2", "-9e19"]);
    assert_eq!(totals.all.total.to_string(), "0.3");
    assert_eq!(totals.all.total.to_f64(), 0.3);
    let largest = "99999999999999999999.999999999999";
    let totals = add_up(&mut Tally::new(formula("")), &vec![largest; SLOTS_MAX]);
    let text = serde_json::to_string(&totals).unwrap();
    assert!(text.contains(r#""total":104857599999999999999999999.999998951424,"#), "{text}");
    assert_eq!(serde_json::from_str::<Totals>(&text).unwrap(), totals);
}

#[test]
fn every_slot_is_in_one_count_of_one_group() {
    use Exclusion::*;
    let (by, bound_by) = (Some("feeder".into()), Some("kw".into()));
    let (min, max) = (Some((-20).into()), Some(100.into()));
    let mut tally = Tally::new(Formula { by, bound_by, min, max, ..formula("") });
    let sites = [
        ("100", "a", "500"),
        ("101", "a", "500"),
        ("-21", "a", "500"),
        ("-10", "b", "10"),
        ("10.5", "b", "10"),
        ("-11", "b", "10"),
        ("1", "b", "ten"),
        ("x", "", "10"),
        ("", "", "10"),
    ];
    tally.set_labels(9, |slot, heading| {
        let (_, feeder, kw) = sites[slot as usize];
        Some(if heading == "kw" { kw } else { feeder }).filter(|it| !it.is_empty())
    });
    let marks = [Retired, Equivocated, Void, Lost, Stale, Undated];
    let marked =
        (9..).zip(marks).map(|(slot, it)| Slot { slot, version: (1, 0), excluded: Some(it) });
    let value = |slot| Some(sites[slot as usize].0.as_bytes()).filter(|it| !it.is_empty());
    let totals = tally.add_up(7, slots(9).chain(marked), value);
    let expected = json!({
        "round": 7, "total": 90, "counted": 2, "invalid": 1, "too_low": 2, "too_high": 2,
        "least": -10, "least_slot": 3, "greatest": 100, "greatest_slot": 0, "unbounded": 1, "unwritten": 1,
        "retired": 1, "equivocated": 1, "void": 1, "lost": 1, "stale": 1, "undated": 1,
        "groups": {
            "a": {"total": 100, "counted": 1, "invalid": 0, "too_low": 1, "too_high": 1,
                "least": 100, "least_slot": 0, "greatest": 100, "greatest_slot": 0},
            "b": {"total": -10, "counted": 1, "invalid": 0, "too_low": 1, "too_high": 1, "unbounded": 1,
                "least": -10, "least_slot": 3, "greatest": -10, "greatest_slot": 3},
        },
        "ungrouped": {"total": 0, "counted": 0, "invalid": 1, "unwritten": 1,
            "retired": 1, "equivocated": 1, "void": 1, "lost": 1, "stale": 1, "undated": 1},
    });
    assert_eq!(serde_json::to_value(&totals).unwrap(), expected);
    assert!(totals.all.excluded().iter().all(|(name, count)| expected[name] == *count));

    tally.set_labels(9, |_, heading| (heading == "kw").then_some("11"));
    let totals = tally.add_up(7, slots(9), value);
    assert_eq!(totals.all.total.to_string(), "-9.5");
    assert_eq!(totals.groups.unwrap().len(), 0);
}

#[test]
fn only_changed_slots_are_read_and_the_sum_is_that_of_whole_thousandths() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut tally = Tally::new(formula("/kw"));
    let (mut thousandths, mut versions) = ([0i64; 200], [(1, 0); 200]);
    let mut changed = Vec::from_iter(0..200);
    for _ in 0..300 {
        let values = thousandths.map(|it| json!({"kw": it as f64 / 1000.0}).to_string());
        let view =
            (0..).zip(versions).map(|(slot, version)| Slot { slot, version, excluded: None });
        let mut read = Vec::new();
        let totals = tally.add_up(1, view, |slot| {
            read.push(slot);
            Some(values[slot as usize].as_bytes())
        });
        assert_eq!(read, changed);
        let sum: i64 = thousandths.iter().sum();
        assert_eq!(totals.all.total, format!("{sum}e-3").parse().unwrap());
        changed = (0..200).filter(|_| random.u8(..10) == 0).collect();
        for slot in changed.iter().map(|it| *it as usize) {
            thousandths[slot] = random.i64(-9_000_000..9_000_000);
            let (seq, digest) = &mut versions[slot];
            *(if random.bool() { seq } else { digest }) += 1;
        }
    }
}
