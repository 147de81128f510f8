//! The decision log, shrunk to two digests a decision, and the gaps that it admits to.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::answer::{Answer, Written};
use crate::operator::Operator;
use crate::world::{GRADED, mix};
use crate::{files, flood};

const DECISIONS: &str = "decisions";
const COVERAGE: &str = "coverage.json";
const GRADED_VALUES: &str = "graded";

#[derive(Clone)]
pub struct Log {
    pub decisions: Vec<Decision>,
    pub gaps: Vec<Gap>,
    /// Each version, with a digest of each distinct contribution that the member who grades made to it.
    pub graded: Vec<[u64; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Decision {
    /// Of the gateway, the customer and the application.
    pub question: u64,
    /// Of the answer and its `decision_id`.
    pub answer: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Gap {
    /// It holds the name of the gateway.
    pub stream: String,
    #[allow(dead_code, reason = "it is printed with a broken promise")]
    pub loss: String,
}

impl Decision {
    pub fn new(
        gateway: u32,
        (customer_id, application_id, decision_id): (&str, Option<&str>, u64),
        answer: Answer,
    ) -> Self {
        let words: [u64; 11] = bytemuck::cast(Answer { panels: 0, ..answer });
        let words = words.into_iter().chain([decision_id]);
        let ids = customer_id.bytes().chain([0]).chain(application_id.unwrap_or_default().bytes());
        Self { question: digest(ids.map(u64::from).chain([gateway.into()])), answer: digest(words) }
    }
}

impl Gap {
    pub fn gateway(&self) -> Option<u32> {
        gateway_in(&self.stream)
    }
}

impl Log {
    pub fn read(record: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Coverage {
            gaps: Vec<Gap>,
        }
        let coverage = files::read_lines(&record.join(COVERAGE))?.pop();
        let Coverage { gaps } = coverage.context("`tribunal decisions --check` printed nothing")?;
        let graded = files::read_rows(&record.join(GRADED_VALUES))?;
        Ok(Self { decisions: files::read_rows(&record.join(DECISIONS))?, gaps, graded })
    }
}

pub async fn collect(operator: &Operator, record: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(record.join(DECISIONS))?);
    let mut printing = operator.command(&["decisions"]).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(printing.stdout.take().context("no pipe")?).lines();
    let mut graded = BTreeSet::new();
    while let Some(line) = lines.next_line().await? {
        let (written, answer, decision) = parse(&line).with_context(|| format!("the log holds {line}"))?;
        // What the flood asked is not in the record.
        if written.token != Some(flood::NAME) {
            file.write_all(bytemuck::bytes_of(&decision))?;
        }
        // Zeros stand in for a member that has yet to answer for a new customer.
        let values = written.contribution(GRADED).filter(|values| values.bytes().any(|digit| digit != b'0'));
        graded.extend(values.map(|values| [answer.version, digest(values.bytes().map(u64::from))]));
    }
    std::fs::write(record.join(GRADED_VALUES), bytemuck::cast_slice(&Vec::from_iter(graded)))?;
    ensure!(printing.wait().await?.success(), "`tribunal decisions` failed");
    file.flush()?;
    // This fails if there are gaps, and lists them either way.
    let coverage = operator.command(&["decisions", "--check"]).output().await?;
    Ok(std::fs::write(record.join(COVERAGE), coverage.stdout)?)
}

fn parse(line: &str) -> Option<(Written<'_>, Answer, Decision)> {
    let written: Written = serde_json::from_str(line).ok()?;
    written.token.filter(|name| !name.is_empty())?;
    let (gateway, answer) = (gateway_in(written.gateway?)?, written.compact()?);
    let decision =
        Decision::new(gateway, (written.customer_id, written.application_id, written.decision_id()), answer);
    Some((written, answer, decision))
}

/// A trial's gateways have names such as `bank-gateway-0`.
fn gateway_in(name: &str) -> Option<u32> {
    name.rsplit_once("gateway-")?.1.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}

fn digest(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(1, |digest, word| mix(digest ^ word))
}
