//! A trial cluster on this machine, driven only by its command line and HTTP.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::gateway::Gateway;
use crate::operator::Operator;

/// It is taken down when this is dropped.
pub struct Trial {
    pub operator: Operator,
    pub gateways: Vec<Arc<Gateway>>,
}

impl Trial {
    pub async fn up(tribunal: &Path, dir: &Path, data: &Path, flags: &[&str]) -> Result<Self> {
        let operator = Operator { tribunal: std::path::absolute(tribunal)?, dir: dir.into() };
        let mut up = operator.command(&["up", "--detach", "--tls"]);
        let up = up.arg("--data").arg(data).args(flags).output().await?;
        ensure!(up.status.success(), "`up` failed: {}", String::from_utf8_lossy(&up.stderr));
        Ok(Self { gateways: Gateway::all(&operator.dir)?, operator })
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        Command::new(&self.operator.tribunal).args(["down", "--dir"]).arg(&self.operator.dir).output().ok();
    }
}
