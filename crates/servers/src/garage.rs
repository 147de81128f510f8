use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, process::Command};

use anyhow::Result;
use tempfile::TempDir;

use crate::{
    SERVERS, fetch,
    port::Port,
    process::{Process, run},
    wait_for,
};

const SAMPLE: &str = include_str!("../../../deploy/garage.toml");
const KEY_ID: &str = "GK0a0a0a0a0a0a0a0a0a0a0a0a";

/// Three Garage servers with the settings of `deploy/garage.toml`, and one bucket.
pub struct Garage {
    servers: Vec<Server>,
    program: PathBuf,
    dir: TempDir,
}

struct Server {
    process: Process,
    s3: Port,
    _peer: Port,
}

impl Garage {
    pub const BUCKET: &str = "bucket";

    /// Returns once every server knows the bucket and its key.
    pub fn start() -> Result<Self> {
        let (program, dir) = (fetch::garage()?, TempDir::with_prefix("tribunal-garage-")?);
        let (rpc_secret, secret) = (dir.path().join("rpc-secret"), "0b".repeat(32));
        fs::write(&rpc_secret, "0c".repeat(32))?;
        fs::set_permissions(&rpc_secret, fs::Permissions::from_mode(0o600))?;
        let server = |number: usize| {
            let (s3, peer, home) = (Port::claim()?, Port::claim()?, dir.path().join(number.to_string()));
            let mut process = Process::new(program.clone(), "--config garage.toml server", home.clone())?;
            let blanks = [
                ("/var/lib/garage", home.display().to_string()),
                ("/etc/garage", dir.path().display().to_string()),
                ("127.0.0.1:3901", peer.to_string()),
                ("10.0.1.9:3901", peer.to_string()),
                ("127.0.0.1:3900", s3.to_string()),
            ];
            let fill = |form: String, (blank, value): &(&str, String)| form.replace(blank, value);
            fs::write(home.join("garage.toml"), blanks.iter().fold(SAMPLE.to_owned(), fill))?;
            process.start()?;
            Ok(Server { process, s3, _peer: peer })
        };
        let garage = Self { servers: (0..SERVERS).map(server).collect::<Result<_>>()?, program, dir };
        fs::write(
            garage.credentials(),
            format!("access_key_id = '{KEY_ID}'\nsecret_access_key = '{secret}'"),
        )?;
        (0..SERVERS).try_for_each(|server| garage.connect(server))?;
        for server in 0..SERVERS {
            let id = garage.command(server, "node id --quiet")?;
            garage.command(0, &format!("layout assign --zone z{server} --capacity 1T {}", &id[..16]))?;
        }
        garage.command(0, "layout apply --version 1")?;
        garage.command(0, &format!("bucket create {}", Self::BUCKET))?;
        garage.command(0, &format!("key import --yes {KEY_ID} {secret}"))?;
        for server in 0..SERVERS {
            garage
                .command(server, &format!("bucket allow --read --write --key {KEY_ID} {}", Self::BUCKET))?;
        }
        Ok(garage)
    }

    pub fn endpoint(&self, server: usize) -> String {
        format!("http://{}", self.servers[server].s3)
    }

    /// The file with the access key.
    pub fn credentials(&self) -> PathBuf {
        self.dir.path().join("key.toml")
    }

    pub fn kill(&mut self, server: usize) {
        self.servers[server].process.kill();
    }

    pub fn restart(&mut self, server: usize) -> Result<()> {
        self.servers[server].process.start()?;
        self.connect(server)
    }

    /// By itself, a server looks for its peers only once a minute.
    fn connect(&self, server: usize) -> Result<()> {
        for peer in (0..SERVERS).filter(|&peer| peer != server) {
            self.command(server, &format!("node connect {}", self.command(peer, "node id --quiet")?))?;
        }
        Ok(())
    }

    /// Repeats one of Garage's commands until it succeeds, and returns what it printed.
    fn command(&self, server: usize, words: &str) -> Result<String> {
        let mut command = Command::new(&self.program);
        command.args(["--config", "garage.toml"]).args(words.split_whitespace());
        wait_for(words, || run(command.current_dir(&self.servers[server].process.dir)))
    }
}
