use std::{fs, net::TcpStream};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::{fetch, port::Port, process::Process, wait_for};

pub struct Nginx {
    pub address: String,
    _process: Process,
    _port: Port,
    _folder: TempDir,
}

impl Nginx {
    /// Runs a configuration that says `listen 443`, on a free port and without root.
    pub fn start(config: &str) -> Result<Self> {
        let (folder, port) = (tempfile::tempdir()?, Port::claim()?);
        let scratch =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {it};"));
        let config = config
            .replace("listen 443", &format!("listen {port}"))
            .replace("/run/nginx.pid", "nginx.pid")
            .replace("worker_processes auto", "worker_processes 1")
            .replace("http {", &format!("http {{ {}", scratch.concat()));
        fs::write(folder.path().join("nginx.conf"), format!("daemon off; master_process off; {config}"))?;
        let mut process =
            Process::new(fetch::nginx()?, "-e stderr -p . -c nginx.conf", folder.path().into())?;
        process.start()?;
        wait_for("nginx", || TcpStream::connect(port.to_string()).with_context(|| process.last_words()))?;
        Ok(Self { address: port.to_string(), _process: process, _port: port, _folder: folder })
    }
}
