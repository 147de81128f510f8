//! The charter, certificates and secrets on disk.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use charter::{Member, PublicKey};
use cluster::{
    config::{self, HttpsConfig, IdentityConfig},
    identity::{CharterFile, Expiry, Identity},
    store::StoreConfig,
};

use crate::{Check, Finding, report::Subject};

const NOTICE_DAYS: i64 = 30;
/// An authority's rotation takes two amendments, and so longer.
const AUTHORITY_NOTICE_DAYS: i64 = 180;
pub const REISSUE: &str =
    "issue a new certificate with `tribunal keys issue`, and move it and its key over the old ones";

/// Returns the identity, if a node could start with it.
pub fn load(name: &str, config: &IdentityConfig, findings: &mut Vec<Finding>) -> Option<Identity> {
    let subject = Check::Charter.of(config.charter.display());
    match CharterFile::read(&config.charter).and_then(CharterFile::signed) {
        Ok(charter) => {
            findings.push(subject.ok(format!("{:.32}, signed by every member", charter.digest())));
            findings.extend(charter.members.iter().filter_map(ageing_authority));
        }
        Err(error) => {
            findings.push(subject.failed(error, "copy in the charter that all signed, and its signatures"));
            return None;
        }
    }
    findings.extend(exposed(&config.key));
    let (subject, loaded) = (Check::Certificate.of(name), config.load());
    findings.push(match &loaded {
        Ok((_, identity)) => expiry(&subject, identity.expiry(), REISSUE),
        Err(error) => {
            subject.failed(error, format!("check that the charter lists its authority, or {REISSUE}"))
        }
    });
    loaded.ok().map(|(_, identity)| identity)
}

pub fn https(name: &str, config: &HttpsConfig) -> Finding {
    let subject = Check::Certificate.of(format!("{name}'s HTTPS"));
    let fix = REISSUE.replace("keys issue", "keys issue-https");
    config.load().map_or_else(|error| subject.failed(error, &fix), |key| expiry(&subject, key.expiry(), &fix))
}

/// Checks when the authority of a store's servers expires. One that cannot be read fails the store's own check.
pub fn store_authority(name: &str, store: &StoreConfig) -> Option<Finding> {
    let subject = Check::Certificate.of(format!("the authority of {name}'s store"));
    let fix = "add its successor to the file that `authority` names, and restart the node";
    Some(expiry(&subject, cluster::authority_expiry(store)?.ok()?, fix))
}

pub fn expiry(subject: &Subject, expiry: Expiry, fix: &str) -> Finding {
    match expiry {
        _ if expiry.has_passed() => subject.failed(format!("the certificate expired on {expiry}"), fix),
        _ if expiry.is_within_days(NOTICE_DAYS) => {
            subject.warning(format!("the certificate expires on {expiry}"), fix)
        }
        _ => subject.ok(format!("valid until {expiry}")),
    }
}

pub fn secret(file: &Path, member: &Member) -> Finding {
    let subject = Check::Secret.of(&member.name);
    let fix = format!("copy secret.toml from {}'s keys, or their backup, to {}", member.name, file.display());
    match config::read_secret(file) {
        Ok(found) if PublicKey::of(&found) == member.public_key => {
            exposed(file).unwrap_or_else(|| subject.ok("it matches the charter"))
        }
        Ok(_) => subject.failed("it is not the secret whose key the charter lists", fix),
        Err(error) => subject.failed(error, fix),
    }
}

fn exposed(file: &Path) -> Option<Finding> {
    let is_open = fs::metadata(file).ok()?.permissions().mode() & 0o007 != 0;
    let fix = format!("chmod 600 {}, and replace it if anyone may have read it", file.display());
    is_open.then(|| Check::Secret.of(file.display()).warning("every user of this machine can read it", fix))
}

fn ageing_authority(member: &Member) -> Option<Finding> {
    let expiry = Expiry::of_pem(&member.authority).ok()?;
    expiry.is_within_days(AUTHORITY_NOTICE_DAYS).then(|| {
        let fix = "that member begins a rotation with `tribunal keys new-authority`";
        Check::Certificate
            .of(format!("{}'s authority", member.name))
            .warning(format!("it ends on {expiry}"), fix)
    })
}
