//! What one run does to its cluster.

use anyhow::{Error, Result};
use clap::ValueEnum;
use stillframe_liars::{Choice, Kind};

use crate::fault::Fault;

#[derive(Clone)]
pub(crate) struct Scenario {
    pub name: String,
    pub lies: Option<Choice>,
    /// One after another, each in its own share of the run.
    pub faults: Vec<Fault>,
}

impl Scenario {
    /// `each-lie` and `each-fault` stand for several.
    pub fn parse(text: &str) -> Result<Vec<Self>> {
        let names: Vec<String> = match text {
            "each-lie" => Kind::ALL.iter().map(|kind| kind.name.into()).collect(),
            "each-fault" => Fault::value_variants().iter().map(Fault::to_string).collect(),
            _ => vec![text.into()],
        };
        names.into_iter().map(Self::one).collect()
    }

    fn one(name: String) -> Result<Self> {
        let (mut lies, mut faults) = (Vec::new(), Vec::new());
        for part in name.split('+').filter(|part| *part != "none") {
            match Fault::from_str(part, true) {
                Ok(fault) => faults.push(fault),
                Err(_) => lies.extend(part.parse::<Choice>().map_err(unknown)?.0),
            }
        }
        Ok(Self { name, lies: (!lies.is_empty()).then_some(Choice(lies)), faults })
    }
}

fn unknown(lies: String) -> Error {
    let faults: Vec<_> = Fault::value_variants().iter().map(Fault::to_string).collect();
    anyhow::anyhow!("{lies}, or one of the faults [{}]", faults.join(", "))
}
