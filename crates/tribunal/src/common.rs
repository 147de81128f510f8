//! What many commands share: finding a cluster or a node, and printing.

use std::{
    fs::{File, Permissions},
    io::{Read, Write},
    os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, bail, ensure};
use clap::Args;
use client::Gateways;
use cluster::{
    config::{self, NodeConfig, OperatorConfig, RoleConfig},
    files::Readers,
    identity::Identity,
    store::Store,
};
use control::operator::Operator;
use data::Description;

#[derive(Args)]
pub struct Target {
    /// The folder that `up` made, or the one that holds the operator's operator.toml
    #[arg(long)]
    pub dir: PathBuf,
}

#[derive(Args)]
pub struct Reporting {
    #[command(flatten)]
    pub cluster: Target,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

impl Target {
    pub fn config(&self) -> anyhow::Result<OperatorConfig> {
        OperatorConfig::in_folder(&self.dir)
    }

    pub fn operator(&self) -> anyhow::Result<Operator> {
        Operator::new(&self.config()?)
    }

    /// The bank's store.
    pub fn store(&self) -> anyhow::Result<Store> {
        Ok(Store::open(&self.config()?.store)?)
    }

    pub fn gateways(&self) -> anyhow::Result<Gateways> {
        local::gateways_in(&self.dir)
    }
}

impl Reporting {
    pub fn print(
        &self,
        report: &impl serde::Serialize,
        in_words: impl std::fmt::Display,
    ) -> anyhow::Result<()> {
        print(self.json, report, in_words)
    }

    /// Prints a report, and writes its page to `out`. Without --json, that defaults to the `usual` file.
    pub fn print_with_page(
        &self,
        report: &impl serde::Serialize,
        (out, usual): (Option<PathBuf>, &str),
        page: impl FnOnce() -> anyhow::Result<String>,
        title: &str,
    ) -> anyhow::Result<()> {
        let Some(out) = out.or((!self.json).then(|| usual.into())) else { return self.print(report, "") };
        write_file(&out, page()?)?;
        self.print(report, format!("{title} is in {}.", out.display()))
    }
}

pub fn print(
    json: bool,
    report: &impl serde::Serialize,
    in_words: impl std::fmt::Display,
) -> anyhow::Result<()> {
    let text = if json { serde_json::to_string(report)? } else { in_words.to_string() };
    Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
}

/// A whole file, or standard input if its name is `-`.
pub fn read_input(file: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let is_standard_input = file.as_os_str() == "-";
    let read = match is_standard_input {
        true => std::io::stdin().read_to_end(&mut bytes),
        false => File::open(file).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    read.with_context(|| format!("cannot read {}", file.display()))?;
    // A shell reports only the last command of a pipe, so this is the only sign of an earlier one that never started.
    let is_pipe = || is_standard_input || file.metadata().is_ok_and(|it| it.file_type().is_fifo());
    ensure!(
        !(bytes.is_empty() && is_pipe()),
        "nothing came from {}, so the command before this one may have failed; if there are no rows, send a header \
         alone, or name an empty file",
        if is_standard_input { "standard input".into() } else { file.display().to_string() }
    );
    Ok(bytes)
}

/// A new file is for its owner alone, since reports come from true labels, and other exports from raw values.
pub fn write_file(file: &Path, bytes: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let opened =
        File::options().write(true).create(true).truncate(true).mode(Readers::Owner as u32).open(file);
    let written = opened.and_then(|mut opened| opened.write_all(bytes.as_ref()));
    written.with_context(|| format!("cannot write {}", file.display()))
}

/// Has `write` fill a draft, which replaces `out` only once it is complete and on the disk. The umask narrows `readers`.
pub async fn write_whole<T>(
    out: &Path,
    readers: Readers,
    write: impl AsyncFnOnce(&File) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (out, unwritable) = (absolute(out)?, || format!("cannot write {}", out.display()));
    // The rename would put a file in the place of a pipe, or of `/dev/null`.
    let is_special = out.metadata().is_ok_and(|it| !it.is_file() && !it.is_dir());
    ensure!(!is_special, "{}, which is a pipe or a device; give --out a file", unwritable());
    let draft = tempfile::Builder::new()
        .permissions(Permissions::from_mode(readers as u32))
        .tempfile_in(out.parent().unwrap_or(&out))
        .with_context(unwritable)?;
    let written = write(draft.as_file()).await?;
    draft.as_file().sync_all().with_context(unwritable)?;
    draft.persist(&out).with_context(unwritable)?;
    cluster::files::sync(&out)?;
    Ok(written)
}

/// Refuses an `out` that would replace one of the command's inputs. A raw table and its graded file, for one,
/// tend to have the same name.
pub fn keep_inputs<'a>(out: &Path, inputs: impl IntoIterator<Item = &'a PathBuf>) -> anyhow::Result<()> {
    let folder = absolute(out)?.with_file_name("").canonicalize();
    let real = out.canonicalize().or_else(|_| folder.map(|it| it.join(out.file_name().unwrap_or_default())));
    let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let holds_out = |input: &Path| {
        inode(out).is_some_and(|it| Some(it) == inode(input))
            || input.canonicalize().is_ok_and(|it| real.as_ref().is_ok_and(|real| real.starts_with(it)))
    };
    let is_read = inputs
        .into_iter()
        .any(|input| holds_out(input) || Description::at(input).is_ok_and(|it| holds_out(&it.source)));
    ensure!(
        !is_read,
        "{} is one of this command's inputs, or within one; give --out another file",
        out.display()
    );
    Ok(())
}

/// Reads a node's configuration, and moves to its folder, which its paths start from.
pub fn enter_node(file: &Path) -> anyhow::Result<NodeConfig> {
    let file = absolute(file)?;
    let config = config::read(&file)?;
    std::env::set_current_dir(file.parent().unwrap_or(&file))?;
    Ok(config)
}

/// Does the same for a trainer's, and returns its member's store and identity.
pub fn enter_trainer(file: &Path) -> anyhow::Result<(Store, Identity)> {
    let config = enter_node(file)?;
    let RoleConfig::Trainer(trainer) = &config.role else {
        bail!("{} is for the role {}; name a trainer's", file.display(), config.role.role());
    };
    Ok((Store::open(&trainer.store)?, config.identity.load()?.1))
}

/// The terms of the loan that is asked about.
#[derive(Args)]
pub struct LoanTerms {
    /// An application field that the charter names, as in --field amount=12000. May be repeated
    #[arg(long = "field", value_name = "NAME=NUMBER", value_parser = field)]
    fields: Vec<(String, serde_json::Number)>,
    /// One of the charter's products, which is required if it has any
    #[arg(long, value_name = "NAME")]
    product: Option<String>,
}

impl LoanTerms {
    pub fn loan(self) -> load::Loan {
        let fields = (!self.fields.is_empty()).then(|| self.fields.into_iter().collect());
        load::Loan { fields, product: self.product }
    }
}

/// Parses an option that is a share.
pub fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("give a share from 0 to 1, such as 0.08 for 8%")
}

fn field(text: &str) -> Result<(String, serde_json::Number), &'static str> {
    let field = text.split_once('=').and_then(|(name, number)| Some((name.into(), number.parse().ok()?)));
    field.ok_or("give a name and a number, such as amount=12000")
}
