//! The bank's store on three Garage servers, set up and brought level as `docs/two-sites.md` describes.

use std::{
    fs,
    io::Write,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use cluster::{files, store::StoreConfig};
use ed25519_dalek::SigningKey;
use futures::{
    FutureExt, TryFutureExt,
    future::{select_ok, try_join_all},
};
use serde_json::{Value, json};
use tokio::{process::Command, time::sleep};

use super::{CALL_TIMEOUT, LocalServer, POLL, ServerKind, run};
use crate::{found::write_toml, random, write};

const SAMPLE: &str = include_str!("../../../../deploy/garage.toml");
const BUCKET: &str = "tribunal";
const NAME_TABLES: [&str; 3] = ["object", "version", "block_ref"];
/// Bytes that a server has failed to fetch so often are taken to be on no other.
const FETCHES: usize = 3;
/// How a server fetches bytes while it is being refilled, and by default.
const HASTE: [(&str, &str); 2] = [("resync-worker-count", "8"), ("resync-tranquility", "0")];
const LEISURE: [(&str, &str); 2] = [("resync-worker-count", "1"), ("resync-tranquility", "2")];
/// Becomes the server, beside a relay that ends with it.
const WITH_RELAY: &str = r#""$0" relay --listen "$1" --to "$2" --parent $$ & shift 2; exec "$@""#;

pub fn store(servers: &[LocalServer]) -> Option<StoreConfig> {
    let ours = Vec::from_iter(servers.iter().filter(|it| it.kind == ServerKind::S3));
    Some(StoreConfig {
        url: format!("s3://{BUCKET}"),
        endpoints: ours.iter().map(|it| it.url()).collect(),
        credentials: Some(access_key_file(ours.first()?)),
        ..StoreConfig::default()
    })
}

fn access_key_file(server: &LocalServer) -> PathBuf {
    server.folder.join("access-key.toml")
}

pub fn configure(servers: &mut [LocalServer], tribunal: &Path) -> Result<()> {
    let access_key = access_key_file(&servers[0]);
    if !access_key.exists() {
        let (id, secret) = (hex::encode(random::<12>()?), hex::encode(random::<32>()?));
        write(&access_key, &format!("access_key_id = \"GK{id}\"\nsecret_access_key = \"{secret}\"\n"))?;
    }
    let secret = servers[0].folder.join("rpc-secret");
    write(&secret, &hex::encode(random::<32>()?))?;
    let peer = |it: &LocalServer| Ok(format!("{}@{}", id(it)?, it.peer_address()));
    let peers = servers.iter().map(peer).collect::<Result<Vec<_>>>()?;
    for server in servers {
        let mut config: Value = toml::from_str(SAMPLE)?;
        config["metadata_dir"] = json!(server.data_dir.join("meta"));
        config["data_dir"] = json!(server.data_dir.join("data"));
        config["rpc_secret_file"] = json!(secret);
        let behind = SocketAddr::new(server.address.ip(), server.address.port() + 2);
        config["rpc_bind_addr"] = json!(behind);
        config["rpc_public_addr"] = json!(server.peer_address());
        config["bootstrap_peers"] = json!(peers);
        config["s3_api"]["api_bind_addr"] = json!(server.address);
        write_toml(&server.file("toml"), &toml::Value::try_from(config)?)?;
        let relay = [tribunal.display().to_string(), server.peer_address().to_string(), behind.to_string()];
        server.set_command(
            ["sh", "-c", WITH_RELAY].map(String::from).into_iter().chain(relay),
            ["--config".into(), server.file("toml").display().to_string(), "server".into()],
        );
    }
    Ok(())
}

/// A server is known by this key. It is kept off the server's disk, so that an empty one takes the same place.
fn key(server: &LocalServer) -> Result<SigningKey> {
    let (file, mut seed) = (server.file("key"), [0; 32]);
    if !file.exists() {
        write(&file, &hex::encode(random::<32>()?))?;
    }
    hex::decode_to_slice(files::read(&file)?, &mut seed)?;
    Ok(SigningKey::from_bytes(&seed))
}

fn id(server: &LocalServer) -> Result<String> {
    Ok(hex::encode(key(server)?.verifying_key()))
}

pub fn give_key(server: &LocalServer) -> Result<()> {
    let (key, folder) = (key(server)?, server.data_dir.join("meta"));
    fs::create_dir_all(&folder)?;
    let mut private = fs::File::options();
    private.write(true).create(true).truncate(true).mode(0o600);
    private.open(folder.join("node_key"))?.write_all(&key.to_keypair_bytes())?;
    Ok(fs::write(folder.join("node_key.pub"), key.verifying_key())?)
}

/// Gives each site a copy of everything, and makes the bucket. Every step may be repeated.
pub async fn found(servers: &[LocalServer]) -> Result<()> {
    let first = &servers[0];
    let access_key: Value = files::read_private_toml(&access_key_file(first))?;
    let (key_id, secret) = (&access_key["access_key_id"], &access_key["secret_access_key"]);
    let role =
        |it: &LocalServer| Ok(json!({"id": id(it)?, "zone": it.site, "capacity": 1u64 << 40, "tags": []}));
    let roles = servers.iter().map(role).collect::<Result<Vec<_>>>()?;
    let attempt = || async {
        connect(first).await?;
        if call(first, "GetClusterLayout", Value::Null).await?["version"] == 0 {
            call(first, "UpdateClusterLayout", json!({"roles": roles})).await?;
            call(first, "ApplyClusterLayout", json!({"version": 1})).await?;
        }
        // These two fail if an earlier attempt got through. If none has, so does the last call.
        call(first, "ImportKey", json!({"accessKeyId": key_id, "secretAccessKey": secret})).await.ok();
        call(first, "CreateBucket", json!({"globalAlias": BUCKET})).await.ok();
        let bucket = call(first, "GetBucketInfo", json!({"globalAlias": BUCKET})).await?;
        let permissions = json!({"read": true, "write": true, "owner": false});
        let grant = json!({"bucketId": bucket["id"], "accessKeyId": key_id, "permissions": permissions});
        call(first, "AllowBucketKey", grant).await
    };
    first.until(attempt).await.map(drop)
}

/// Has each of these servers send its peers whatever names they lack.
///
/// A read asks two servers, and one of them must have the last write. So before a server returns that may have forgotten
/// some, the other two are brought level. Either then makes up for it.
pub async fn level(servers: &[LocalServer]) -> Result<()> {
    let is_behind = |worker: &Value| {
        NAME_TABLES.iter().any(|table| worker["name"] == format!("{table} sync"))
            && worker["queueLength"] != 0
    };
    for server in servers {
        begin_repair(server, "tables").await?;
    }
    for server in servers {
        until_workers(server, |all| !all.iter().any(is_behind)).await?;
    }
    Ok(())
}

/// Returns once a server has every object that those `running` do, so that any other can be lost.
pub async fn refill(server: &LocalServer, running: &[LocalServer]) -> Result<()> {
    // A repair counts as done once two servers agree, even if this one was not yet ready for it.
    let has_every_name = || async {
        let theirs = try_join_all(running.iter().map(count_names)).await?;
        let own = count_names(server).await?;
        level(running).await?;
        ensure!(theirs.iter().all(|&it| it <= own), "it has fewer names than its peers");
        Ok(())
    };
    server.until(has_every_name).await?;
    pace_fetches(server, HASTE).await?;
    let until_idle = async {
        for _ in 0..FETCHES {
            if fetch_bytes(server).await? {
                break;
            }
        }
        Ok(())
    };
    // Every write gives the fetching workers something to check, so under a steady feed they are never idle.
    let until_copied = try_join_all(running.iter().map(|peer| until_it_has_blocks_of(server, peer)));
    select_ok([until_idle.boxed(), until_copied.map_ok(drop).boxed()]).await?;
    pace_fetches(server, LEISURE).await
}

async fn pace_fetches(server: &LocalServer, pace: [(&str, &str); 2]) -> Result<()> {
    for (variable, value) in pace {
        let request = for_itself(json!({"variable": variable, "value": value}));
        server.until(|| call(server, "SetWorkerVariable", request.clone())).await?;
    }
    Ok(())
}

/// Waits for the blocks that the peer has now, but for those of deleted objects, which it keeps for some minutes.
async fn until_it_has_blocks_of(server: &LocalServer, peer: &LocalServer) -> Result<()> {
    for block in blocks(&peer.data_dir.join("data"))? {
        let copy = server.data_dir.join(block.strip_prefix(&peer.data_dir)?);
        let hash = block.file_stem().unwrap_or_default().to_string_lossy();
        let is_settled = || async {
            if copy.exists() {
                return Ok(());
            }
            let (reply, id) =
                (call(peer, "GetBlockInfo", for_itself(json!({"blockHash": hash}))).await?, id(peer)?);
            let is_forgotten = reply["error"][&id].as_str().is_some_and(|it| it.starts_with("NoSuchBlock"));
            ensure!(is_forgotten || reply["success"][&id]["refcount"] == 0, "it lacks the block {hash}");
            Ok(())
        };
        server.until(is_settled).await?;
    }
    Ok(())
}

/// The files below a folder that have objects' bytes. Each is named by its hash.
fn blocks(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.path().is_dir() {
            found.extend(blocks(&entry.path())?);
        } else if hex::decode(entry.file_name().to_string_lossy().trim_end_matches(".zst")).is_ok() {
            found.push(entry.path());
        }
    }
    Ok(found)
}

/// By itself, a server fetches the bytes for its names only at leisure. Returns whether it got them all.
async fn fetch_bytes(server: &LocalServer) -> Result<bool> {
    // A repair is not listed until it has taken its first step.
    let repairs = |all: &[Value]| {
        all.iter().filter(|it| it["name"] == "Block repair worker" && it["state"] == "done").count()
    };
    let earlier = repairs(&server.until(|| workers(server)).await?);
    server.until(|| call(server, "RetryBlockResync", for_itself(json!({"all": true})))).await?;
    begin_repair(server, "blocks").await?;
    let fetches = |it: &&Value| it["name"].as_str().is_some_and(|it| it.starts_with("Block resync worker"));
    let is_done =
        |all: &[Value]| repairs(all) > earlier && all.iter().filter(fetches).all(|it| it["state"] == "idle");
    let all = until_workers(server, is_done).await?;
    Ok(all.iter().filter(fetches).all(|it| it["persistentErrors"].as_u64().unwrap_or(0) == 0))
}

/// It counts those of deleted objects too. Garage tells this only in a text for people.
async fn count_names(server: &LocalServer) -> Result<u64> {
    let reply = call(server, "GetNodeStatistics", for_itself(Value::Null)).await?;
    let text = reply["success"][id(server)?]["freeform"].as_str().context("it gives no statistics")?;
    let items =
        |table: &str| text.split_whitespace().skip_while(|&it| it != table).nth(1)?.parse::<u64>().ok();
    NAME_TABLES.into_iter().map(items).sum::<Option<_>>().context("its statistics lack a table")
}

async fn begin_repair(server: &LocalServer, kind: &str) -> Result<()> {
    let ask = || async {
        connect(server).await?;
        call(server, "LaunchRepairOperation", for_itself(json!({"repairType": kind}))).await
    };
    server.until(ask).await.map(drop)
}

async fn workers(server: &LocalServer) -> Result<Vec<Value>> {
    let reply = call(server, "ListWorkers", for_itself(json!({}))).await?;
    reply["success"][id(server)?].as_array().cloned().context("it lists no workers")
}

async fn until_workers(server: &LocalServer, are_done: impl Fn(&[Value]) -> bool) -> Result<Vec<Value>> {
    let look = || async {
        sleep(POLL).await;
        Some(workers(server).await?).filter(|all| are_done(all)).context("it is not level with its peers")
    };
    // A worker that has just been woken still looks idle.
    let look_twice = || async {
        look().await?;
        look().await
    };
    server.until(look_twice).await
}

fn for_itself(body: Value) -> Value {
    json!({"node": "self", "body": body})
}

/// By itself, a server that started before its peers looks for them again only after a minute.
async fn connect(server: &LocalServer) -> Result<Value> {
    let config: Value = files::read_toml(&server.file("toml"))?;
    call(server, "ConnectClusterNodes", config["bootstrap_peers"].clone()).await
}

/// The request goes through a pipe, since other users can read a command's arguments.
async fn call(server: &LocalServer, endpoint: &str, request: Value) -> Result<Value> {
    let mut command = Command::new(&server.program);
    command.env("RUST_LOG", "error").arg("--config").arg(server.file("toml")).args(["json-api", endpoint]);
    if !request.is_null() {
        let (reader, mut writer) = std::io::pipe()?;
        writer.write_all(request.to_string().as_bytes())?;
        command.arg("-").stdin(reader);
    }
    Ok(serde_json::from_str(&run(&mut command, CALL_TIMEOUT).await.with_context(|| endpoint.to_owned())?)?)
}
