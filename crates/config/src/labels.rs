//! Makes sites' names and labels of the columns of a host list that have no other meaning.

use stillframe_core::roster::labels::{LABELS_MAX, Labels, NAME, is_label};

/// The first of these that a list has holds its sites' names.
const NAMES: [&str; 3] = [NAME, "site name", "site"];
/// The roster is no secret, so a column with such a word in its heading is never copied there.
const SECRETS: [&str; 8] = ["pass", "pwd", "secret", "token", "key", "credential", "pin", "puk"];

/// The key of a label whose column gives none, and the first row whose cell does not fit, unless the column itself does not.
type Unfit = (String, Option<usize>);

pub(crate) struct Read {
    pub rows: Vec<Labels>,
    /// Those of the columns that give labels, even if all their cells are empty.
    pub keys: Vec<String>,
    /// The headings of the columns that give none.
    pub ignored: Vec<String>,
    /// Those of them that do not fit.
    pub unfit: Vec<Unfit>,
}

/// `columns` are the places and headings of those that may give labels.
pub(crate) fn read(columns: &[(usize, &str)], rows: &[&[String]]) -> Read {
    let mut columns =
        Vec::from_iter(columns.iter().map(|&(at, it)| (tidy(it).to_lowercase(), at, it)));
    let is = |wanted: &str| columns.iter().position(|it| it.0.replace('_', " ") == wanted);
    if let Some(at) = NAMES.into_iter().find_map(is) {
        columns[at].0 = NAME.into();
        columns[..=at].rotate_right(1);
    }
    let (mut all, mut taken, mut ignored, mut unfit) =
        (vec![Labels::new(); rows.len()], Vec::new(), Vec::new(), Vec::new());
    for (key, at, heading) in columns {
        let cells = Vec::from_iter(
            rows.iter().map(|row| row.get(at).map(|it| tidy(it)).unwrap_or_default()),
        );
        let is_fit = cells.iter().chain([&key]).all(|it| is_text(it)) && !is_private(&key);
        if !is_fit || taken.contains(&key) || taken.len() == LABELS_MAX {
            ignored.push(heading.to_owned());
            let row = cells.iter().position(|it| !is_text(it));
            unfit.extend((!taken.contains(&key)).then_some((key, row)));
            continue;
        }
        for (labels, cell) in all.iter_mut().zip(cells).filter(|(_, cell)| !cell.is_empty()) {
            labels.insert(key.clone(), cell);
        }
        taken.push(key);
    }
    Read { rows: all, keys: taken, ignored, unfit }
}

/// Whether a cell is empty, or can be a label.
pub(crate) fn is_text(cell: &str) -> bool {
    cell.is_empty() || is_label(cell) && !cell.contains(char::REPLACEMENT_CHARACTER)
}

pub(crate) fn is_name(heading: &str) -> bool {
    NAMES.contains(&tidy(heading).to_lowercase().replace('_', " ").as_str())
}

pub(crate) fn is_private(key: &str) -> bool {
    let is_secret =
        |word: &str| SECRETS.iter().any(|it| word.starts_with(it) || word.ends_with(it));
    key.starts_with('_')
        || key.contains("passw")
        || key.split(|c: char| !c.is_alphabetic()).any(is_secret)
}

pub(crate) fn tidy(cell: &str) -> String {
    Vec::from_iter(cell.split_whitespace()).join(" ")
}

/// The labels of one of a row's `nodes`. Several get their numbers after the name.
pub(crate) fn of_node(row: &Labels, index: usize, nodes: usize) -> Labels {
    let mut labels = row.clone();
    if let Some(name) = labels.get_mut(NAME).filter(|it| nodes > 1 && !it.is_empty()) {
        *name = format!("{name}-{}", index + 1);
    }
    labels
}
