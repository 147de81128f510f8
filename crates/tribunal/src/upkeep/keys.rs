//! `tribunal keys`: what one member does alone, on its own machine.

use std::path::PathBuf;

use anyhow::{anyhow, ensure};
use charter::{Role, Secret};
use clap::{Args, Subcommand};
use cluster::{
    files::{self, Readers},
    identity::{Credentials, Expiry, Keys, LONGEST_LIFE_DAYS},
};

#[derive(Subcommand)]
pub enum Command {
    /// Make a member's secret and certificate authority, and its public card
    New {
        #[command(flatten)]
        folder: Folder,
        /// The member's name, which is also the name of its data file
        #[arg(long)]
        member: String,
    },
    /// Issue a certificate for a node or the operator
    Issue {
        #[command(flatten)]
        issue: Issuing,
        /// trainer, worker, embedder, coordinator, gateway, ledger or operator
        #[arg(long, value_parser = role)]
        role: Role,
    },
    /// Issue a certificate for a gateway's HTTPS
    IssueHttps {
        #[command(flatten)]
        issue: Issuing,
        /// A DNS name or an IP address by which clients reach the gateway. May be repeated
        #[arg(long, required = true)]
        host: Vec<String>,
    },
    /// Begin to rotate the authority: make its successor, and put both on the card
    NewAuthority(Folder),
    /// Finish rotating the authority: take the old one off the card
    RetireAuthority(Folder),
}

#[derive(Args)]
pub struct Folder {
    /// The folder of the member's own keys
    #[arg(long, value_name = "DIR")]
    pub keys: PathBuf,
}

#[derive(Args)]
pub struct Issuing {
    #[command(flatten)]
    folder: Folder,
    /// Writes PATH.crt and PATH.key, and names the certificate after the last part
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
    /// How long it is valid
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=i64::from(LONGEST_LIFE_DAYS)))]
    days: u32,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::New { folder, member } => {
                let keys = Keys::create(&folder.keys, &member, Secret::new(local::random()?))?;
                announce(&keys, "Back up this folder, and send the other members only the card.");
            }
            Self::Issue { issue, role } => issue.write(|keys, name| keys.issue(name, role, issue.days))?,
            Self::IssueHttps { issue, host } => {
                issue.write(|keys, name| keys.issue_https(name, host, issue.days))?;
            }
            Self::NewAuthority(folder) => {
                let mut keys = Keys::open(&folder.keys)?;
                keys.add_authority()?;
                announce(&keys, "Amend the charter with this card before any node gets a new certificate.");
            }
            Self::RetireAuthority(folder) => {
                let mut keys = Keys::open(&folder.keys)?;
                keys.retire_authority()?;
                announce(&keys, "Amend the charter with this card once every node has a new certificate.");
            }
        }
        Ok(())
    }
}

impl Issuing {
    fn write(&self, issue: impl FnOnce(&Keys, &str) -> anyhow::Result<Credentials>) -> anyhow::Result<()> {
        let name = self.out.file_name().ok_or(anyhow!("--out must end in a name, as in certs/trainer-0"))?;
        let [certificate, key] = ["crt", "key"].map(|kind| self.out.with_added_extension(kind));
        ensure!(!certificate.exists(), "{} exists, and is never overwritten", certificate.display());
        let credentials = issue(&Keys::open(&self.folder.keys)?, &name.to_string_lossy())?;
        files::create(&key, &credentials.key_pem, Readers::Owner)?;
        files::sync(&key)?;
        files::create(&certificate, &credentials.certificate_pem, Readers::Anyone)?;
        files::sync(&certificate)?;
        let expiry = Expiry::of_pem(&credentials.certificate_pem)?;
        println!("Wrote {} and {}, valid until {expiry}.", certificate.display(), key.display());
        Ok(())
    }
}

fn announce(keys: &Keys, next: &str) {
    let (card, file) = (keys.card(), keys.card_file());
    println!(
        "{}'s card is {}. Its fingerprint is {}.\n{next}",
        card.name,
        file.display(),
        card.fingerprint()
    );
}

fn role(name: &str) -> Result<Role, &'static str> {
    let role = Role::ALL.into_iter().find(|role| role.to_string() == name);
    role.ok_or("choose trainer, worker, embedder, coordinator, gateway, ledger or operator")
}
