use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

/// Becomes the server, and leaves behind a watcher that kills it when standard input closes. We hold
/// the other end, and the kernel closes it however we die.
const LEASH: &str = r#"exec 3<&0; (trap '' HUP; read -r _ <&3; kill -9 $$) & exec "$@" </dev/null 3<&-"#;

/// A server that can be killed, and started again on the same files and ports.
pub struct Process {
    program: PathBuf,
    arguments: Vec<String>,
    /// Where it runs, and where its `log` is.
    pub dir: PathBuf,
    /// Files that it leaves outside `dir`.
    pub litter: Vec<String>,
    child: Option<Child>,
}

impl Process {
    /// `arguments` are split at white space, so paths among them must be relative to `dir`.
    pub fn new(program: PathBuf, arguments: &str, dir: PathBuf) -> Result<Self> {
        fs::create_dir_all(&dir)?;
        let arguments = arguments.split_whitespace().map(str::to_owned).collect();
        Ok(Self { program, arguments, dir, litter: Vec::new(), child: None })
    }

    pub fn start(&mut self) -> Result<()> {
        ensure!(self.child.is_none(), "the server in {} is already running", self.dir.display());
        let log = File::options().create(true).append(true).open(self.dir.join("log"))?;
        let mut shell = Command::new("sh");
        shell.args(["-c", LEASH, "sh"]).arg(&self.program).args(&self.arguments).current_dir(&self.dir);
        // A signal to the test's whole group must not reach the watcher.
        shell.process_group(0);
        // Both servers read settings and credentials from the environment.
        shell.env_clear().env("PATH", "/usr/bin:/bin");
        self.child = Some(shell.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    /// SIGKILL. It returns once the server is gone.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Waiting closes standard input first, which is the watcher's cue.
            let _ = child.wait();
        }
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.as_ref().context("the server is not running")?;
        Ok(local::signal(Pid::from_child(child), signal)?)
    }

    /// From now on, a write fails if it would make any file longer than this.
    pub fn limit_file_size(&self, bytes: u64) -> Result<()> {
        let child = self.child.as_ref().context("the server is not running")?;
        let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
        Ok(prlimit(Some(Pid::from_child(child)), Resource::Fsize, limit).map(drop)?)
    }

    /// The end of the log, for an error message: the folder is deleted when the test ends.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(self.dir.join("log")).unwrap_or_default();
        format!("the server's log ends: {}", &log[log.ceil_char_boundary(log.len().saturating_sub(3000))..])
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        // The watcher must not do this. It may run late, when the next server has made files of the same names.
        self.litter.iter().for_each(|file| _ = fs::remove_file(file));
    }
}

/// Runs a short command, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
