//! The operator's commands, run as an operator would run them.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::process::Command;

/// Two lengths of training, so that one night's data gives two different models.
pub const EPOCHS: [u8; 2] = [1, 2];

#[derive(clap::Args, Clone)]
pub struct Operator {
    /// The binary under audit
    #[arg(long)]
    pub tribunal: PathBuf,
    /// The cluster's folder
    #[arg(long)]
    pub dir: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    Train { night: u8, epochs: u8 },
    Refresh { night: u8 },
    Rollback { to: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Published {
    pub version: u64,
    pub steps: u64,
    pub model_digest: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub version: Option<u64>,
    pub model_digest: Option<String>,
    pub training: Training,
    pub quota_breaches: Vec<Breach>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Breach {
    pub member: Option<String>,
    pub token: Option<String>,
    pub resource: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Training {
    pub run: Option<u64>,
    pub state: String,
    pub committed_step: u64,
    pub steps: u64,
    pub waiting_for: Vec<String>,
    pub stage: Option<String>,
    pub reason: Option<String>,
}

impl Operator {
    pub async fn order(&self, order: Order) -> Result<Published> {
        match order {
            Order::Train { epochs, .. } => self.json(&["train", "--epochs", &epochs.to_string()]).await,
            Order::Refresh { .. } => self.json(&["refresh"]).await,
            Order::Rollback { to } => self.json(&["rollback", "--to", &to.to_string()]).await,
        }
    }

    pub async fn status(&self) -> Result<Status> {
        self.json(&["status"]).await
    }

    /// A command that has no `--json`, with one argument.
    pub async fn run(&self, verb: &str, object: &str) -> Result<()> {
        let dashes = (!object.starts_with("--")).then_some("--");
        let output = self.command(&[verb]).args(dashes).arg(object).output().await?;
        ensure!(output.status.success(), "`{verb}` failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    pub fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(&self.tribunal);
        command.args(words).arg("--dir").arg(&self.dir).kill_on_drop(true);
        command
    }

    pub async fn json<T: DeserializeOwned>(&self, words: &[&str]) -> Result<T> {
        let output = self.command(words).arg("--json").output().await?;
        if !output.status.success() {
            bail!("{}", String::from_utf8_lossy(&output.stderr).lines().last().unwrap_or("no message"));
        }
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}
