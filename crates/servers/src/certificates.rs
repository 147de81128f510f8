use std::{fs, path::Path};

use anyhow::Result;
use cluster::identity::Authority;

/// Writes a new `authority.pem` into `dir`, and for each name a `<name>.pem` and `<name>.key` that
/// it vouches for on loopback.
pub fn write(dir: &Path, names: &[&str]) -> Result<()> {
    let authority = Authority::generate("the test servers")?;
    fs::write(dir.join("authority.pem"), authority.certificate_pem())?;
    for name in names {
        let credentials = authority.issue_for_host(name, "127.0.0.1")?;
        fs::write(dir.join(format!("{name}.pem")), credentials.certificate_pem)?;
        fs::write(dir.join(format!("{name}.key")), credentials.key_pem)?;
    }
    Ok(())
}
