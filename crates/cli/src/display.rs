//! Views and status as text for people. Values are untrusted: none may steer a terminal.

use std::borrow::Cow;
use std::fmt::Write as _;
use std::io::{self, Write};

use stillframe_client::wire::Kind;
use stillframe_client::{Latency, Slot, Status, View};
use terminal_size::{Height, Width, terminal_size_of};

/// A value that is not text shows this many of its bytes.
const BINARY_BYTES_SHOWN: usize = 24;

#[derive(Clone, Copy)]
pub struct Screen {
    columns: usize,
    rows: usize,
}

/// The terminal that standard output goes to, if it does.
pub fn screen() -> Option<Screen> {
    let stdout = std::io::stdout();
    // A terminal that does not know its size is still a terminal.
    let (Width(columns), Height(rows)) =
        terminal_size_of(&stdout).unwrap_or((Width(80), Height(24)));
    let screen = Screen { columns: columns.into(), rows: rows.into() };
    std::io::IsTerminal::is_terminal(&stdout).then_some(screen)
}

/// Writes a line for each slot, cut to the screen's width if there is one.
pub fn view(out: &mut impl Write, view: &View, screen: Option<Screen>) -> io::Result<()> {
    table(out, view, &view.slots, screen)
}

/// Writes as much of a view as fits on the screen.
pub fn screenful(out: &mut impl Write, view: &View, screen: Screen) -> io::Result<()> {
    let (shown, rest) = view.slots.split_at(screen.rows.saturating_sub(4).min(view.slots.len()));
    table(out, view, shown, Some(screen))?;
    if rest.is_empty() { Ok(()) } else { writeln!(out, "and {} more", rest.len()) }
}

fn table(
    out: &mut impl Write,
    view: &View,
    slots: &[Slot],
    screen: Option<Screen>,
) -> io::Result<()> {
    let written = view.slots.iter().filter(|slot| slot.seq > 0).count();
    let highest = view.slots.iter().map(|slot| slot.seq).max().unwrap_or(0);
    let width = highest.to_string().len().max("SEQ".len());
    // A column of its own, so that no value can pass for the mark or hide it.
    let has_marks = view.slots.iter().any(|slot| site(view, slot) != MEMBER);
    let column = |word| if has_marks { format!("{word:<9}") } else { String::new() };
    let (heading, count) = (column("SITE"), view.retired.len());
    let retired = if count == 0 { String::new() } else { format!(", {count} retired") };
    writeln!(
        out,
        "Round {}: {written} of {} slots written{retired}",
        view.round,
        view.slots.len()
    )?;
    writeln!(out, " SLOT  {heading}{:>width$}  VALUE", "SEQ")?;
    let mut line = String::new();
    for slot in slots {
        let lacking = match slot {
            Slot { void: true, .. } => "(void)",
            _ if view.lost.contains(&slot.slot) => "(lost)",
            _ => "(never written)",
        };
        let shown = slot.value.as_deref().map_or(lacking.into(), value);
        let site = column(site(view, slot));
        line.clear();
        write!(line, "{:>5}  {site}{:>width$}  {shown}", slot.slot, slot.seq).ok();
        if let Some(Screen { columns, .. }) = screen
            && line.chars().nth(columns).is_some()
        {
            line = line.chars().take(columns.saturating_sub(1)).chain(['…']).collect();
        }
        writeln!(out, "{line}")?;
    }
    Ok(())
}

const MEMBER: &str = "member";

fn site(view: &View, slot: &Slot) -> &'static str {
    match slot {
        _ if view.retired.contains(&slot.slot) => "retired",
        Slot { equivocated: true, .. } | Slot { void: true, .. } => "lying",
        _ if view.lost.contains(&slot.slot) => "lost",
        _ => MEMBER,
    }
}

/// A value on one line: JSON and text as they are, anything else in hex.
pub fn value(value: &[u8]) -> Cow<'_, str> {
    match str::from_utf8(value) {
        Ok("") => "(empty)".into(),
        Ok(text) if plain_length(text) == text.len() => text.into(),
        Ok(text) if serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok() => {
            escape(&text.lines().map(str::trim_ascii).collect::<Vec<_>>().join(" ")).into()
        }
        Ok(text) => escape(text).into(),
        Err(_) => {
            let (shown, rest) = value.split_at(value.len().min(BINARY_BYTES_SHOWN));
            let more = if rest.is_empty() { "" } else { "…" };
            // `hex::encode` goes a character at a time, which took a tenth of a table's time.
            let digits = &mut [0; 2 * BINARY_BYTES_SHOWN][..2 * shown.len()];
            hex::encode_to_slice(shown, digits).expect("each byte has two digits");
            format!("({} bytes) {}{more}", value.len(), String::from_utf8_lossy(digits)).into()
        }
    }
}

/// Spells out control characters, and those that are invisible or reorder text.
pub fn escape(mut text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    while !text.is_empty() {
        let length = plain_length(text);
        let end = length + text[length..].bytes().take_while(|byte| !is_plain(*byte)).count();
        // `escape_debug` spells out an accent that follows no letter, so it is given the last one too.
        let plain = &text[..length];
        let plain = plain.strip_suffix(|last| !matches!(last, '"' | '\'' | '\\')).unwrap_or(plain);
        escaped += plain;
        escaped.extend(text[plain.len()..end].escape_debug());
        text = &text[end..];
    }
    escaped
}

fn is_plain(byte: u8) -> bool {
    matches!(byte, b' '..=b'~')
}

/// How many plain bytes `text` begins with. A block with no early exit compiles to vector instructions.
fn plain_length(text: &str) -> usize {
    let is_all_plain = |block: &&[u8; 32]| block.iter().fold(true, |all, it| all & is_plain(*it));
    let length = 32 * text.as_bytes().as_chunks().0.iter().take_while(is_all_plain).count();
    length + text[length..].bytes().take_while(|byte| is_plain(*byte)).count()
}

pub fn status(status: &Status) -> String {
    let Status { members, quorum, faults, round, roster, .. } = status;
    let mut text = format!("{}\n", escape(&status.summary));
    for warning in &status.warnings {
        text += &format!("! {}\n", escape(warning));
    }
    let counted = status.counted();
    let certified = status.quorum_heard_ago_ms.map(|ago| format!(", quorum heard {ago} ms ago"));
    let latency = |latency: Option<Latency>| match latency {
        Some(Latency { samples, p50_ms, p99_ms }) => {
            format!("median {p50_ms:.1} ms, p99 {p99_ms:.1} ms (the last {samples})")
        }
        None => "none in the last minute".into(),
    };
    let version = match status.version.as_str() {
        "" => "not stated".into(),
        version => format!("{} (wire version {})", escape(version), status.wire_version),
    };
    // Only a voter knows how the others are.
    let voters = match status.kind {
        Kind::Voter => format!("{counted} of {members} count"),
        Kind::Follower | Kind::Light | Kind::Observer => format!("{members} vote"),
    };
    let guests = match (status.followers, status.light, status.observers) {
        (0, 0, 0) => String::new(),
        (0, light, observers) => format!("light sites {light}, observers {observers}"),
        (followers, light, observers) => {
            format!("followers {followers}, light sites {light}, observers {observers}")
        }
    };
    let rows = [
        ("Nodes", format!("{voters}, quorum {quorum}, up to {faults} faulty")),
        ("No vote", guests),
        ("Round", format!("{round}{}", certified.unwrap_or_default())),
        ("Roster", format!("number {roster}")),
        ("Round trip", format!("{:.1} ms", status.round_trip_ms)),
        ("Scans", latency(status.scans)),
        ("Updates", latency(status.updates)),
        ("Version", version),
    ];
    text.push('\n');
    for (name, row) in rows.into_iter().filter(|(_, row)| !row.is_empty()) {
        writeln!(text, "{name:<12}{row}").expect("writing to memory cannot fail");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> String {
        let mut text = Vec::new();
        write(&mut text).unwrap();
        text.try_into().unwrap()
    }

    #[test]
    fn an_odd_character_is_found_at_any_place_and_an_accent_needs_its_letter() {
        for plain in (0..100).map(|length| "'".repeat(length)) {
            let shown = escape(&format!("{plain}\x1b{plain}e\u{301}{plain}\"\u{301}"));
            assert_eq!(shown, format!("{plain}\\u{{1b}}{plain}e\u{301}{plain}\"\\u{{301}}"));
        }
    }

    #[test]
    fn text_and_json_are_readable() {
        assert_eq!(value("Zürich \"東\" \\ it's".as_bytes()), "Zürich \"東\" \\ it's");
        assert_eq!(value(b"{\r\n  \"kw\": 1.50\r\n}\n"), r#"{ "kw": 1.50 }"#);
        assert_eq!(value(b""), "(empty)");
        assert_eq!(value(&[0xff, 0x1b]), "(2 bytes) ff1b");
    }

    #[test]
    fn no_value_steers_the_terminal_or_forges_a_row() {
        let shown = value("\x1b[2J\u{9b}\r\n\u{202e}\x7f".as_bytes());
        assert_eq!(shown, r"\u{1b}[2J\u{9b}\r\n\u{202e}\u{7f}");
        assert_eq!(value("\"\u{9b}\"\r".as_bytes()), r#""\u{9b}""#);
    }

    #[test]
    fn a_void_slot_is_not_shown_as_never_written_and_no_value_passes_for_a_mark() {
        let slots = vec![
            Slot { slot: 0, seq: 1000, value: Some("(void)".into()), ..Slot::default() },
            Slot { slot: 1, seq: 9, void: true, ..Slot::default() },
            Slot { slot: 2, equivocated: true, ..Slot::default() },
        ];
        let lines = [
            "Round 499: 2 of 3 slots written",
            " SLOT  SITE      SEQ  VALUE",
            "    0  member   1000  (void)",
            "    1  lying       9  (void)",
            "    2  lying       0  (never written)",
        ];
        let text = written(|out| view(out, &View { round: 499, slots, ..View::default() }, None));
        assert_eq!(Vec::from_iter(text.lines()), lines);
    }

    #[test]
    fn a_screenful_fits_its_screen() {
        let slot =
            |slot| Slot { slot, seq: 7, value: Some("é".repeat(99).into()), ..Slot::default() };
        let view = View { round: 9, slots: (0..50).map(slot).collect(), ..View::default() };
        let text = written(|out| screenful(out, &view, Screen { columns: 40, rows: 10 }));
        assert_eq!(text.lines().map(|line| line.chars().count()).max(), Some(40));
        assert_eq!(text.lines().count(), 9);
        assert!(text.ends_with("and 44 more\n"));
    }
}
