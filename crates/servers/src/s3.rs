use std::{
    fs::{self, File},
    io::{self, Write},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use cluster::{ledger::TlsFiles, store::StoreConfig};
use rustix::process::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::{
    Etcd, PATIENCE, SERVERS, certificates, comma_separated, fetch,
    port::Port,
    process::{Process, run},
    wait_for,
};

/// The parts of one SeaweedFS process. Each has an HTTP port and a gRPC port.
const PARTS: [&str; 4] = ["master", "volume", "filer", "s3"];
const MASTER: usize = 0;
const VOLUME: usize = 1;
const ENDPOINT: usize = 3;

/// Three S3 servers with TLS and an access key for each bucket. A server is a SeaweedFS process,
/// which syncs each object to two servers' disks, and a member of the etcd that holds their names.
pub struct S3 {
    servers: Vec<Server>,
    names: Etcd,
    masters: String,
    weed: PathBuf,
    dir: TempDir,
}

struct Server {
    process: Process,
    ports: Vec<Ports>,
}

struct Ports {
    http: Port,
    grpc: Port,
}

impl S3 {
    /// Returns once every server answers. A bucket's name has 3 to 63 lower-case letters, digits or `-`.
    pub fn start(buckets: &[&str]) -> Result<Self> {
        Self::with_room_for_names(buckets, crate::etcd::QUOTA_BYTES)
    }

    /// Like [`Self::start`], with an etcd that holds only so many bytes.
    pub fn with_room_for_names(buckets: &[&str], bytes: u64) -> Result<Self> {
        let (weed, names) = (fetch::weed()?, Etcd::with_quota(bytes)?);
        let dir = TempDir::with_prefix("tribunal-s3-")?;
        certificates::write(dir.path(), &["s3"])?;
        write_access_keys(dir.path(), buckets)?;
        // Filers that start together on an empty etcd each take it for a store of their own, and then
        // crash or replay each other's writes into it. Any four bytes tell them that it is shared.
        wait_for("etcd to take a write", || names.etcdctl(0, &["put", "filer.store.id", "trib"]))?;

        // The parts of a server reach each other only through sockets in `/tmp`, which are named after the gRPC ports.
        let claim = |_| Ok(Ports { http: Port::claim()?, grpc: Port::claim_in_tmp()? });
        let ports: Vec<Vec<_>> =
            (0..SERVERS).map(|_| PARTS.iter().map(claim).collect()).collect::<Result<_>>()?;
        let master = |ports: &Vec<Ports>| format!("{}.{}", ports[MASTER].http, ports[MASTER].grpc.number);
        let masters = comma_separated(ports.iter().map(master));
        let server = |(n, ports): (usize, Vec<Ports>)| {
            let mut server = Server::new(weed.clone(), ports, &masters, dir.path().join(n.to_string()))?;
            fs::write(server.process.dir.join("filer.toml"), filer_settings(&names, n))?;
            server.process.start().map(|()| server)
        };
        let servers = ports.into_iter().enumerate().map(server).collect::<Result<_>>()?;

        let s3 = Self { servers, names, masters, weed, dir };
        (0..SERVERS).try_for_each(|server| s3.wait_until_ready(server))?;
        let create = |bucket| {
            format!(
                "s3.bucket.create -name {bucket}
                 fs.configure -locationPrefix /buckets/{bucket}/ -fsync -apply\n"
            )
        };
        s3.shell(&buckets.iter().map(create).collect::<String>())?;
        Ok(s3)
    }

    /// Lists the servers in the order of their numbers. Add a prefix to `url` to share the bucket.
    pub fn config(&self, bucket: &str) -> StoreConfig {
        StoreConfig {
            url: format!("s3://{bucket}"),
            endpoints: self
                .servers
                .iter()
                .map(|server| format!("https://{}", server.ports[ENDPOINT].http))
                .collect(),
            credentials: Some(self.dir.path().join(format!("{bucket}.toml"))),
            authority: Some(self.dir.path().join("authority.pem")),
            ..StoreConfig::default()
        }
    }

    pub fn kill(&mut self, server: usize) {
        self.servers[server].process.kill();
        self.names.kill(server);
    }

    /// Kills a server and empties its volumes' indexes, which SeaweedFS writes but does not sync.
    pub fn cut_power(&mut self, server: usize) -> Result<()> {
        self.kill(server);
        for file in fs::read_dir(&self.servers[server].process.dir)? {
            let file = file?.path();
            if file.extension().is_some_and(|extension| extension == "idx") {
                File::create(file)?;
            }
        }
        Ok(())
    }

    /// Kills a server and deletes its volumes. Its etcd keeps its data.
    pub fn lose_disk(&mut self, server: usize) -> Result<()> {
        self.kill(server);
        for file in fs::read_dir(&self.servers[server].process.dir)? {
            let file = file?.path();
            if file.extension().is_some_and(|it| ["dat", "idx", "vif"].iter().any(|kind| it == *kind)) {
                fs::remove_file(file)?;
            }
        }
        Ok(())
    }

    /// Starts killed servers on their old data, and returns once they answer. That takes a majority.
    pub fn restart(&mut self, servers: &[usize]) -> Result<()> {
        self.names.restart(servers)?;
        for &server in servers {
            let process = &mut self.servers[server].process;
            // Rebuilds the indexes from the data, which was synced.
            run(Command::new(&self.weed).arg("fix").arg(&process.dir))?;
            process.start()?;
        }
        servers.iter().try_for_each(|&server| self.wait_until_ready(server))
    }

    /// Freezes a server. Its sockets stay open and silent, as if it were cut off.
    pub fn pause(&self, server: usize) -> Result<()> {
        self.servers[server].process.signal(Signal::STOP)?;
        self.names.pause(server)
    }

    /// The server whose master leads.
    pub fn leader(&self) -> Result<usize> {
        let leads = |server: &Server| {
            http_get(&server.ports[MASTER].http, "/cluster/status")
                .is_ok_and(|it| it.contains(r#""IsLeader":true"#))
        };
        wait_for("a master to lead", || self.servers.iter().position(leads).context("none does"))
    }

    pub fn resume(&self, server: usize) -> Result<()> {
        self.names.resume(server)?;
        self.servers[server].process.signal(Signal::CONT)
    }

    /// Leaves one server room for a few small objects and no more, as on a disk that is all but full.
    /// SeaweedFS places volumes at random, so a given server may have none, and its full disk would then fail no write.
    /// This takes the least busy of those that have a copy of half of them.
    pub fn fill_a_busy_disk(&self) -> Result<()> {
        let mut counted = Vec::new();
        for Server { process, .. } in &self.servers {
            let files = fs::read_dir(&process.dir)?.collect::<io::Result<Vec<_>>>()?;
            // A bucket's are named as `bucket_1.dat`. Any others take none of its objects.
            let names = files.iter().filter_map(|file| file.file_name().into_string().ok());
            let volumes = names.filter(|it| it.contains('_') && it.ends_with(".dat"));
            counted.push((volumes.count(), process));
        }
        let all_volumes = counted.iter().map(|(copies, _)| copies).sum::<usize>() / 2;
        counted.retain(|(copies, _)| 2 * copies >= all_volumes);
        let (_, chosen) = counted.into_iter().min_by_key(|(copies, _)| *copies).context("no servers")?;
        chosen.limit_file_size(256 << 10)
    }

    /// The etcd that holds the objects' names, for faults that strike it alone.
    pub fn names(&mut self) -> &mut Etcd {
        &mut self.names
    }

    fn wait_until_ready(&self, server: usize) -> Result<()> {
        let Server { process, ports } = &self.servers[server];
        let ready = || {
            TcpStream::connect(ports[ENDPOINT].http.to_string())?;
            let volume = ports[VOLUME].http.to_string();
            let topology = http_get(&ports[MASTER].http, "/dir/status")?;
            ensure!(topology.contains(&volume), "the masters do not know {volume}: {topology}");
            Ok(())
        };
        wait_for("SeaweedFS to start", ready).with_context(|| process.last_words())
    }

    /// Runs `weed shell`.
    pub fn shell(&self, commands: &str) -> Result<String> {
        let script = self.dir.path().join("commands");
        fs::write(&script, commands)?;
        let mut shell = Command::new(&self.weed);
        run(shell.env_clear().args(["shell", "-master", &self.masters]).stdin(File::open(script)?))
    }
}

impl Server {
    fn new(weed: PathBuf, ports: Vec<Ports>, masters: &str, dir: PathBuf) -> Result<Self> {
        let mut arguments = format!(
            "server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.peers={masters}
             -master.electionTimeout=2s -master.defaultReplication=001 -master.volumeSizeLimitMB=1024
             -volume.max=1000 -volume.minFreeSpace=100MiB -filer -filer.localSocket=filer.sock
             -s3 -s3.config=../keys.json -s3.cert.file=../s3.pem -s3.key.file=../s3.key
             -s3.port.iceberg=0 -s3.port.lance=0 -s3.localSocket=s3.sock"
        );
        // Otherwise a server refuses to copy a volume from another on loopback.
        arguments += " -volume.allowUntrustedRemoteEndpoints";
        let mut litter = Vec::new();
        for (part, Ports { http, grpc }) in PARTS.iter().zip(&ports) {
            arguments += &format!(" -{part}.port={} -{part}.port.grpc={}", http.number, grpc.number);
            litter.push(format!("/tmp/seaweedfs-{part}-grpc-{}.sock", grpc.number));
        }
        let mut process = Process::new(weed, &arguments, dir)?;
        process.litter = litter;
        Ok(Self { process, ports })
    }
}

fn http_get(port: &Port, path: &str) -> Result<String> {
    let mut socket = TcpStream::connect(port.to_string())?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    Ok(io::read_to_string(socket)?)
}

/// A filer uses only the etcd server beside it. Given them all, it waits for ever on one that is silent.
fn filer_settings(names: &Etcd, server: usize) -> String {
    let address = names.address(server);
    let TlsFiles { authority, certificate, key } = names.client_files();
    format!(
        "[etcd]
         enabled = true
         servers = {address:?}
         tls_ca_file = {authority:?}
         tls_client_crt_file = {certificate:?}
         tls_client_key_file = {key:?}"
    )
}

/// Writes `keys.json` for the servers, and `<bucket>.toml` for each bucket's owner.
fn write_access_keys(dir: &Path, buckets: &[&str]) -> Result<()> {
    let mut identities = Vec::new();
    for bucket in buckets {
        let secret = format!("secret-of-{bucket}");
        let owner = format!("access_key_id = {bucket:?}\nsecret_access_key = {secret:?}\n");
        fs::write(dir.join(format!("{bucket}.toml")), owner)?;
        identities.push(json!({
            "name": bucket,
            "credentials": [{ "accessKey": bucket, "secretKey": secret }],
            "actions": (["Read", "Write", "List"].map(|action| format!("{action}:{bucket}"))),
        }));
    }
    Ok(fs::write(dir.join("keys.json"), json!({ "identities": identities }).to_string())?)
}
