//! One member's keys, in a folder that never leaves it.
//!
//! ```text
//! secret.toml     private: signs charters and versions, and derives salts and label coins
//! authority.key   private: signs the member's certificates. Successors are authority-2.key and so on
//! authority.crt   public: the authority's certificate, and during a rotation its predecessor's
//! card.toml       public: the member's entry in the charter
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use charter::{Member, PublicKey, Role, Secret};

use serde::{Deserialize, Serialize};

use super::{Authority, Credentials, MAX_AUTHORITIES, role_name, signer_name};
use crate::files::{self, Readers};

const SECRET: &str = "secret.toml";
const AUTHORITIES: &str = "authority.crt";
const CARD: &str = "card.toml";
const PEM_END: &str = "-----END CERTIFICATE-----\n";

pub struct Keys {
    folder: PathBuf,
    secret: Secret,
    card: Member,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SecretFile {
    secret: Secret,
}

/// Reads a member's `secret.toml`.
pub fn read_secret(file: &Path) -> anyhow::Result<Secret> {
    Ok(files::read_private_toml::<SecretFile>(file)?.secret)
}

impl Keys {
    pub fn create(folder: &Path, member: &str, secret: Secret) -> anyhow::Result<Self> {
        let card =
            Member { name: member.to_owned(), public_key: PublicKey::of(&secret), authority: String::new() };
        card.validate()?;
        let file = toml::to_string(&SecretFile { secret: secret.clone() })?;
        files::create(&folder.join(SECRET), &file, Readers::Owner)?;
        let mut keys = Self { folder: folder.to_owned(), secret, card };
        keys.add_authority().map(|()| keys)
    }

    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let card: Member = files::read_toml(&folder.join(CARD))
            .with_context(|| format!("{} is not a folder that `tribunal keys new` made", folder.display()))?;
        let secret = read_secret(&folder.join(SECRET))?;
        ensure!(
            card.public_key == PublicKey::of(&secret),
            "{CARD} and {SECRET} in {} do not belong together; restore the folder from its backup",
            folder.display()
        );
        Ok(Self { folder: folder.to_owned(), secret, card })
    }

    pub fn card(&self) -> &Member {
        &self.card
    }

    pub fn card_file(&self) -> PathBuf {
        self.folder.join(CARD)
    }

    pub(super) fn secret(&self) -> &Secret {
        &self.secret
    }

    /// Makes the authority that issues from now on. The card lists the former one too, until it is retired.
    pub fn add_authority(&mut self) -> anyhow::Result<()> {
        ensure!(
            self.authorities().count() < MAX_AUTHORITIES,
            "a rotation is under way; finish it with `tribunal keys retire-authority` first"
        );
        let generation = self.generations() + 1;
        let authority = Authority::generate(&format!("{} ({generation})", self.card.name))?;
        files::create(&self.authority_key(generation), &authority.key_pem(), Readers::Owner)?;
        self.publish(authority.certificate_pem() + &self.card.authority)
    }

    /// Leaves only the newest authority on the card.
    pub fn retire_authority(&mut self) -> anyhow::Result<()> {
        ensure!(
            self.authorities().count() > 1,
            "there is only one authority; make its successor with `tribunal keys new-authority` first"
        );
        self.publish(self.newest_authority().to_owned())
    }

    /// For a node, or for the operator.
    pub fn issue(&self, name: &str, role: Role, days: u32) -> anyhow::Result<Credentials> {
        self.issue_for_hosts(name, vec![role_name(role), signer_name(&self.card.public_key)], days)
    }

    /// For a gateway's HTTPS.
    pub fn issue_https(&self, name: &str, hosts: Vec<String>, days: u32) -> anyhow::Result<Credentials> {
        let is_role = |host: &String| host.to_ascii_lowercase().ends_with(".tribunal");
        ensure!(!hosts.iter().any(is_role), "names under `.tribunal` state roles, and cannot be hosts");
        self.issue_for_hosts(name, hosts, days)
    }

    fn issue_for_hosts(&self, name: &str, hosts: Vec<String>, days: u32) -> anyhow::Result<Credentials> {
        let file = self.authority_key(self.generations());
        let authority = Authority::from_pem(self.newest_authority(), &files::read(&file)?).with_context(|| {
            format!(
                "{} does not fit the card's newest authority; run `tribunal keys new-authority` again if it \
                 was cut short, and otherwise restore the folder from its backup",
                file.display()
            )
        })?;
        Ok(authority.certify(name, hosts, days)?)
    }

    /// Newest first.
    fn authorities(&self) -> impl Iterator<Item = &str> {
        self.card.authority.split_inclusive(PEM_END)
    }

    fn newest_authority(&self) -> &str {
        self.authorities().next().unwrap_or_default()
    }

    /// How many authorities the member has had. The keys of retired ones may have been destroyed.
    fn generations(&self) -> u32 {
        const MOST: u32 = 1000;
        (1..=MOST).rfind(|&generation| self.authority_key(generation).exists()).unwrap_or(0)
    }

    fn authority_key(&self, generation: u32) -> PathBuf {
        match generation {
            0 | 1 => self.folder.join("authority.key"),
            _ => self.folder.join(format!("authority-{generation}.key")),
        }
    }

    fn publish(&mut self, authorities: String) -> anyhow::Result<()> {
        // A card must never name a key that a power cut could still take away.
        files::sync(&self.folder.join(SECRET))?;
        files::sync(&self.authority_key(self.generations()))?;
        files::replace(&self.folder.join(AUTHORITIES), &authorities, Readers::Anyone)?;
        files::sync(&self.folder.join(AUTHORITIES))?;
        self.card.authority = authorities;
        files::replace(&self.card_file(), &toml::to_string(&self.card)?, Readers::Anyone)?;
        files::sync(&self.card_file())
    }
}
