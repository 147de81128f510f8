"""A trial on separate machines, with etcd for the ledger and Garage behind nginx for every store, all under TLS.

    machines.py plan  FOLDER LAYOUT TRIBUNAL [OPTION OF `up`...]   once; then copy FOLDER to every host, at the same path
    machines.py start FOLDER HOST DISK BULK                        on each host, and again after it has lost power
    machines.py found FOLDER HOST                                  on each host, once every server is up
    machines.py watch FOLDER HOST                                  runs `sample.py counters` for its nodes

LAYOUT has the `[[machines]]` of `up --machines`, with two more roles, `etcd` and `store`. A store whose servers name sites
keeps a copy at each, and any other keeps one copy. Servers reach each other through `tribunal relay`. DISK holds what must outlast
a loss of power. BULK holds the nodes' caches, and four fifths of a store's blocks. A server lists its calls in FOLDER/HOST/calls.log.
Needs tribunal, etcd, garage, nginx and openssl on the PATH. Before you cut a site off, set the `sysctl` that deploy/garage.toml names.
"""

import json
import os
import secrets
import shutil
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

BENCH = Path(__file__).resolve().parent
SERVERS = ("etcd", "store")
FIRST_STORE_PORT = 3900
CACHES = ("cache", "versions")
# No connection to Garage is used twice. On one that is, a small object waits 40 ms for a delayed acknowledgement.
PROXY = """user root; worker_processes 2; daemon off; error_log stderr; pid {folder}/nginx.pid;
events {{ worker_connections 8192; }}
http {{
  log_format calls '$msec $request_time $remote_addr $request_method $status $request_length $body_bytes_sent'
    ' $uri?$arg_prefix$arg_partNumber';
  access_log {folder}/calls.log calls buffer=64k flush=1s;
  client_max_body_size 0; proxy_request_buffering off; proxy_buffering off; proxy_http_version 1.1;
  proxy_buffer_size 256k; proxy_buffers 4 256k; client_body_buffer_size 256k; keepalive_requests 1000000;
  client_body_temp_path {folder}/tmp; proxy_temp_path {folder}/tmp; fastcgi_temp_path {folder}/tmp;
  uwsgi_temp_path {folder}/tmp; scgi_temp_path {folder}/tmp;
  server {{
    listen {tls} ssl; ssl_certificate {keys}/etcd.pem; ssl_certificate_key {keys}/etcd.key;
    location / {{ proxy_pass http://127.0.0.1:{plain}; proxy_set_header Host $http_host; }}
  }}
}}
"""


def output(*command: object) -> bytes:
    return subprocess.run([str(it) for it in command], check=True, stdout=subprocess.PIPE).stdout


def table(values: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def machines(folder: Path, role: str | None = None) -> list[dict[str, Any]]:
    listed = tomllib.loads((folder / "layout.toml").read_text())["machines"]
    return [it for it in listed if role is None or role in it["roles"]]


def hosts(listed: list[dict[str, Any]]) -> str:
    return ",".join(it["host"] for it in listed)


def nodes(folder: Path, host: str) -> list[dict[str, Any]]:
    listed = json.loads((folder / "cluster/cluster.json").read_text())["nodes"]
    return [it for it in listed if it["address"].rpartition(":")[0] == host]


def plan_store(folder: Path, member: str) -> dict[str, Any]:
    every = enumerate(machines(folder, "store"))
    servers, keys = {FIRST_STORE_PORT + 4 * at: it for at, it in every if it["member"] == member}, folder / member
    output(BENCH / "servers.sh", "keys", keys, hosts(list(servers.values())))
    access = {"access_key_id": "GK" + secrets.token_hex(12), "secret_access_key": secrets.token_hex(32)}
    (keys / "access.toml").write_text(table(access))
    (keys / "rpc-secret").write_text(secrets.token_hex(32))
    peers, roles = [], []
    for port, server in servers.items():
        own = folder / server["host"]
        own.mkdir()
        output("openssl", "genpkey", "-algorithm", "ed25519", "-out", own / "key.pem")
        as_der = ["openssl", "pkey", "-in", own / "key.pem", "-outform", "der"]
        private, public = output(*as_der)[-32:], output(*as_der, "-pubout")[-32:]
        (own / "node_key").write_bytes(private + public)
        (own / "node_key.pub").write_bytes(public)
        peers.append(f"{public.hex()}@{server['host']}:{port + 1}")
        roles.append({"id": public.hex(), "zone": server.get("site", member), "capacity": 1 << 40, "tags": []})
    (keys / "roles.json").write_text(json.dumps(roles))
    for port, server in servers.items():
        own = folder / server["host"]
        config = tomllib.loads((BENCH.parent / "deploy/garage.toml").read_text())
        api = config.pop("s3_api") | {"api_bind_addr": f"127.0.0.1:{port}"}
        del config["data_dir"]
        config |= {
            "metadata_dir": f"{own}/disk/meta",
            "replication_factor": len({it["zone"] for it in roles}),
            "block_size": "8M",
            "rpc_secret_file": f"{keys}/rpc-secret",
            "rpc_bind_addr": f"127.0.0.1:{port + 3}",
            "rpc_public_addr": f"{server['host']}:{port + 1}",
            "bootstrap_peers": peers,
        }
        blocks = f'data_dir = [{{path = "{own}/disk/data", capacity = "1T"}}, {{path = "{own}/bulk/data", capacity = "4T"}}]'
        (own / "garage.toml").write_text(f"{blocks}\n{table(config)}[s3_api]\n{table(api)}")
        (own / "nginx.conf").write_text(PROXY.format(folder=own, keys=keys, plain=port, tls=port + 2))
    return {
        "url": "s3://tribunal",
        "endpoints": [f"https://{it['host']}:{port + 2}" for port, it in servers.items()],
        "credentials": f"{keys}/access.toml",
        "authority": f"{keys}/authority.pem",
    }


def plan(folder: Path, layout: str, program: str, *options: str) -> None:
    os.umask(0o077)
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copy(layout, folder / "layout.toml")
    output(BENCH / "servers.sh", "keys", folder / "ledger", hosts(machines(folder, "etcd")))
    own = [it | {"roles": [role for role in it["roles"] if role not in SERVERS]} for it in machines(folder)]
    members = {it["member"] for it in machines(folder)}
    text = [f"[[machines]]\n{table(it)}" for it in own if it["roles"]]
    text += [f"[stores.{name}]\n{table(plan_store(folder, name))}" for name in members]
    (folder / "machines.toml").write_text("\n".join(text))
    files = ["--machines", folder / "machines.toml", "--ledger", folder / "ledger/ledger.toml"]
    output(program, "up", "--dir", folder / "cluster", *files, *options)


def link(path: Path, target: Path) -> None:
    target.mkdir(parents=True, exist_ok=True)
    path.parent.mkdir(parents=True, exist_ok=True)
    with suppress(FileExistsError):
        path.symlink_to(target)


def detach(log: Path, *command: object) -> None:
    with log.open("a") as file:
        words = [str(it) for it in command]
        subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True)


def start(folder: Path, host: str, disk: str, bulk: str) -> None:
    own, ledger = folder / host, machines(folder, "etcd")
    if any(it["host"] == host for it in ledger):
        detach(folder / "servers.log", BENCH / "servers.sh", "etcd", folder / "ledger", hosts(ledger), host, disk)
    if own.exists():
        link(own / "disk", Path(disk, "store"))
        link(own / "bulk", Path(bulk, "store"))
        (own / "disk/meta").mkdir(exist_ok=True)
        for key in ("node_key", "node_key.pub"):
            shutil.copy(own / key, own / "disk/meta")
        config = tomllib.loads((own / "garage.toml").read_text())
        front = config["rpc_public_addr"].replace(host, "0.0.0.0", 1)
        detach(own / "relay.log", "tribunal", "relay", "--listen", front, "--to", config["rpc_bind_addr"])
        quietly = ["env", "RUST_LOG=warn"]
        detach(own / "garage.log", *quietly, "garage", "--config", own / "garage.toml", "server")
        detach(own / "nginx.log", "nginx", "-e", "stderr", "-c", own / "nginx.conf")
    for node in nodes(folder, host):
        data_dir, keeps_nothing = Path(node["data_dir"]), node["role"] in ("trainer", "worker")
        link(data_dir, Path(bulk if keeps_nothing else disk, node["name"]))
        for cache in () if keeps_nothing else CACHES:
            link(data_dir / cache, Path(bulk, node["name"], cache))
        detach(Path(node["config"]).with_suffix(".log"), *node["command"])


def found(folder: Path, host: str) -> None:
    """Lays out a store and makes its bucket, if this host is its first server."""
    firsts = {it["member"]: it["host"] for it in reversed(machines(folder, "store"))}
    config = folder / host / "garage.toml"

    def call(endpoint: str, request: object) -> Any:
        command = ["env", "RUST_LOG=error", "garage", "--config", str(config), "json-api", endpoint, "-"]
        return json.loads(subprocess.run(command, input=json.dumps(request).encode(), stdout=-1, check=True).stdout)

    for keys in [folder / member for member, first in firsts.items() if first == host]:
        key, secret = tomllib.loads((keys / "access.toml").read_text()).values()
        call("ConnectClusterNodes", tomllib.loads(config.read_text())["bootstrap_peers"])
        call("UpdateClusterLayout", {"roles": json.loads((keys / "roles.json").read_text())})
        call("ApplyClusterLayout", {"version": 1})
        call("ImportKey", {"accessKeyId": key, "secretAccessKey": secret})
        bucket, permissions = call("CreateBucket", {"globalAlias": "tribunal"}), {"read": True, "write": True}
        call("AllowBucketKey", {"bucketId": bucket["id"], "accessKeyId": key, "permissions": permissions})


def watch(folder: Path, host: str) -> None:
    os.execv(sys.executable, [sys.executable, f"{BENCH}/sample.py", "counters", *(it["metrics"] for it in nodes(folder, host))])


if __name__ == "__main__":
    commands: dict[str, Any] = {it.__name__: it for it in (plan, start, found, watch)}
    if len(sys.argv) < 4 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    commands[sys.argv[1]](Path(sys.argv[2]).absolute(), *sys.argv[3:])
