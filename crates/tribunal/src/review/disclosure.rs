//! `tribunal disclosure`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use charter::{Charter, Member, PublicKey, RunId, Secret};
use clap::Args;
use cluster::{blocking, config::RoleConfig, files, store::Store};
use data::Source;
use member::disclosure::{History, forecast};

use crate::common::{enter_node, member_named, print};

#[derive(Args)]
pub struct Disclosure {
    /// After a run: the configuration of one of the member's trainers
    #[arg(long, value_name = "FILE", required_unless_present = "data", conflicts_with = "data")]
    config: Option<PathBuf>,
    /// The run to report on [default: the latest]
    #[arg(long, conflicts_with = "data")]
    run: Option<u64>,
    /// Raise the baseline of the columns that halted that run, so that the next may go further
    #[arg(long, conflicts_with = "data")]
    accept: bool,
    /// Before joining: the folder with the member's own file. Nothing is sent anywhere
    #[arg(long, value_name = "DIR", requires = "member")]
    data: Option<PathBuf>,
    /// The member's name, which is also its file's
    #[arg(long, requires = "data")]
    member: Option<String>,
    /// The charter that is proposed, signed or not [default: five members on the usual terms]
    #[arg(long, value_name = "FILE", requires = "data")]
    charter: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Disclosure {
    pub async fn run(self) -> anyhow::Result<()> {
        match (&self.config, &self.data, &self.member) {
            (Some(config), ..) => self.after_a_run(config).await,
            (None, Some(data), Some(member)) => self.before_joining(data, member).await,
            _ => bail!("give either --config, or --data and --member"),
        }
    }

    async fn after_a_run(&self, file: &Path) -> anyhow::Result<()> {
        let config = enter_node(file)?;
        let RoleConfig::Trainer(trainer) = &config.role else {
            bail!("{} is for the role {}; name a trainer's", file.display(), config.role.role());
        };
        let (charter, identity) = config.identity.load()?;
        ensure!(identity.peer().member != charter.bank(), OWN_VALUES);
        let history = History::new(&Store::open(&trainer.store)?, &charter);
        let report = history.report(self.run.map(RunId)).await?;
        print(self.json, &report, &report)?;
        if self.accept {
            let raised = history.accept(&report).await?;
            ensure!(
                !raised.is_empty(),
                "no column with a baseline halted run {}, so there is nothing to accept",
                report.run
            );
            eprintln!(
                "Raised the baseline of {}. Budgets in the configuration still apply.",
                raised.join(", ")
            );
        }
        Ok(())
    }

    async fn before_joining(&self, data: &Path, name: &str) -> anyhow::Result<()> {
        let charter = match &self.charter {
            Some(file) => Charter::from_toml(&files::read(file)?)
                .with_context(|| format!("{} is not valid", file.display()))?,
            None => usual_charter(name),
        };
        let (member, source) = (member_named(&charter, name)?, Source::find(data, name)?);
        ensure!(member != charter.bank(), OWN_VALUES);
        let forecast = blocking(move || forecast(&source, &charter, member)).await?;
        print(self.json, &forecast, &forecast)
    }
}

const OWN_VALUES: &str = "the label holder's embeddings never leave it, so it has no disclosure meter";

/// This member and four others, with keys that nothing will check.
fn usual_charter(name: &str) -> Charter {
    let names: Vec<_> = (1..5).map(|nth| format!("{name}-partner-{nth}")).chain([name.to_owned()]).collect();
    let member = |name: &String| Member {
        name: name.clone(),
        public_key: PublicKey::of(&Secret::new([0; 32])),
        authority: String::new(),
    };
    Charter::new(names.iter().map(member).collect(), &names[0], 0)
}
