//! Prints what happens in a run, one line an event.

use std::fmt::{self, Write};
use std::sync::LazyLock;
use std::time::Duration;

use regex::Regex;
use stillframe_core::{NodeId, Time};

/// Which events to print. An empty list selects everything.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Trace {
    /// Only events at or about these members
    #[arg(long, value_delimiter = ',')]
    pub node: Vec<NodeId>,
    /// Only kinds that contain one of these words: a message's name, or fault, client, write,
    /// synced, link, view, status, or recv for arrivals, which are otherwise left out
    #[arg(long, value_delimiter = ',')]
    pub kind: Vec<String>,
    /// Leave out kinds that contain one of these words
    #[arg(long, value_delimiter = ',')]
    pub skip: Vec<String>,
    /// Start at this simulated time, such as 1500ms
    #[arg(long, value_parser = humantime::parse_duration)]
    pub from: Option<Duration>,
    /// Stop printing at this simulated time
    #[arg(long, value_parser = humantime::parse_duration)]
    pub until: Option<Duration>,
    /// Cut lines at this many characters [default: 240]
    #[arg(long)]
    pub width: Option<usize>,
}

impl Trace {
    /// The first of `nodes` is where the event happened.
    pub(crate) fn print(&self, now: Time, nodes: &[NodeId], kind: &str, text: fmt::Arguments) {
        let kind = kind.to_lowercase();
        let is_in = |words: &[String]| words.iter().any(|word| kind.contains(&word.to_lowercase()));
        let wanted = self.from.is_none_or(|from| from <= now)
            && self.until.is_none_or(|until| now <= until)
            && (self.node.is_empty()
                || nodes.is_empty()
                || nodes.iter().any(|node| self.node.contains(node)))
            && (self.kind.is_empty() && kind != "recv" || is_in(&self.kind))
            && !is_in(&self.skip);
        if wanted {
            let node = nodes.first().map_or(String::new(), NodeId::to_string);
            let shorten = |text: String, (pattern, short): &(Regex, &str)| {
                pattern.replace_all(&text, *short).into_owned()
            };
            let text = SHORTHAND.iter().fold(text.to_string(), shorten);
            let width = self.width.unwrap_or(240);
            println!("{:11.6} {node:>4}  {text:.width$}", now.as_secs_f64());
        }
    }
}

/// Rewrites what `Debug` prints, in order. Values and signatures tell a reader nothing.
static SHORTHAND: LazyLock<Vec<(Regex, &str)>> = LazyLock::new(|| {
    let rules = [
        (r#"b"([^"\\]|\\.)*"|\[(\d+, ){47,}\d+\]"#, ".."),
        (
            r", (signature|value): \.\.|serial: \d+, heads: \[[^]]*\], |, challenge: \w+|, (successor|origin|coding|claims): None",
            "",
        ),
        (
            r"Ballot \{ round: (\d+), view: (\w+), weight: (\d+), term: (\d+), proposer: (\d+) \}",
            "<r$1 w$3 $2 t$4 by $5>",
        ),
        (r"Height \{ round: (\d+), weight: (\d+) \}", "<r$1 w$2>"),
        (r"Certificate \{ ballot: (<[^>]*>), votes: (\{[^}]*\}) \}", "$1$2"),
        (r"Published \{ slot: (\d+), seq: (\d+) \}", "$1@$2"),
        (r"SignedCall \{ call: Call \{ proposer: (\d+), term: (\d+), certificate:", "by $1 t$2 on"),
        (r"\b(body|ballot|batch|outcome|slots_by_seq): |\w+Name |Outcome ", ""),
    ];
    rules.map(|(pattern, short)| (Regex::new(pattern).expect("a valid pattern"), short)).into()
});

/// The name of an enum's variant.
pub(crate) fn variant(item: &impl fmt::Debug) -> String {
    /// Fails at the end of the first word, so that the rest is never formatted.
    struct FirstWord(String);
    impl Write for FirstWord {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.push_str(text);
            Err(fmt::Error)
        }
    }
    let mut word = FirstWord(String::new());
    let _ = write!(word, "{item:?}");
    word.0
}
