//! `tribunal review verify`.

use std::{
    fs,
    io::{self, BufReader, Write},
    path::PathBuf,
};

use anyhow::{Context, bail, ensure};
use charter::Charter;
use clap::Args;
use gateway::{auditor::Auditor, strict_json::Strict};
use serde_json::{Deserializer, Value};

#[derive(Args)]
pub struct Verify {
    /// The charter, from a source that you trust
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The charter with the bank's new key, if it replaced its key while the answers' version was served. Repeat it for
    /// each key that the bank has had since
    #[arg(long, value_name = "FILE")]
    later_charter: Vec<PathBuf>,
    /// What `tribunal heads` wrote for the answers' version
    #[arg(long, value_name = "FILE")]
    heads: PathBuf,
    /// Answers with receipts, one after another, as `score --receipt` prints them
    #[arg(value_name = "ANSWERS", default_value = "/dev/stdin")]
    answers: PathBuf,
}

impl Verify {
    pub fn run(self) -> anyhow::Result<()> {
        let reading = |file: &PathBuf| format!("cannot read {}", file.display());
        let read = |file: &PathBuf| {
            Charter::from_toml(&fs::read_to_string(file).with_context(|| reading(file))?)
                .with_context(|| reading(file))
        };
        let charter = read(&self.charter)?;
        let heads = fs::read(&self.heads).with_context(|| reading(&self.heads))?;
        let mut auditor = Auditor::new(charter, &heads).with_context(|| reading(&self.heads))?;
        for later in &self.later_charter {
            auditor = auditor.with_later_charter(&read(later)?);
        }

        let answers = BufReader::new(fs::File::open(&self.answers).with_context(|| reading(&self.answers))?);
        let (mut read, mut rejected) = (0, 0);
        for answer in Deserializer::from_reader(answers).into_iter() {
            let Strict(Value::Object(answer)) = answer.with_context(|| reading(&self.answers))? else {
                bail!("{} holds something other than answers", self.answers.display());
            };
            let customer = answer.get("customer_id").cloned().unwrap_or_default();
            let outcome = auditor.verify(answer);
            (read, rejected) = (read + 1, rejected + usize::from(outcome.is_err()));
            let outcome =
                outcome.map_or_else(|forgery| format!("REJECTED, {forgery}"), |()| "verified".into());
            writeln!(io::stdout(), "customer {customer}: {outcome}")?;
        }
        ensure!(read > 0, "{} holds no answer", self.answers.display());
        ensure!(rejected == 0, "{rejected} of {read} answers were rejected");
        Ok(())
    }
}
