//! One node, on its own machine, whether or not it is running.

use std::{net::TcpListener, path::Path, time::Duration};

use charter::Role;
use cluster::{
    Node,
    config::{self, NodeConfig, RoleConfig, WatchedNode},
    identity::{Identity, Peer},
    ledger::Ledger,
    net,
    store::Store,
};
use futures::future::{OptionFuture, join_all};
use tokio::time::timeout;

use crate::{Check, Finding, Report, Severity, consent, data_files, identity, ledger, reach, stores};

/// A store that takes longer fails its own check.
const STORE_AWAITED_FOR: Duration = Duration::from_secs(5);

/// Relative paths in `file` are taken from the current folder, which must be the one that holds it.
pub async fn node(file: &Path) -> Report {
    let mut findings = Vec::new();
    let Some((config, identity)) = on_disk(file, &mut findings) else { return Report::new(findings) };
    let (charter, role) = (identity.charter(), &config.role);
    let member = charter.name(identity.peer().member);
    let (consent, data, store, version, ledger, superiors, writer, itself) = tokio::join!(
        consent::check(role, &identity),
        data_files::check(charter, role.data().map(|folder| (member.to_owned(), folder.to_owned()))),
        OptionFuture::from(role.store().map(|store| stores::works(member, store))),
        served_version(role, &identity),
        OptionFuture::from(role.ledger().map(|config| ledger::servers(config, &identity))),
        superiors(role, &identity),
        writer(role, &identity),
        itself(&config, &identity),
    );
    findings.extend([data, ledger.unwrap_or_default().0, superiors, itself].concat());
    findings.extend(stores::certificates(role.store()).await);
    findings.extend(store.into_iter().chain(version).chain(consent).chain(writer));
    Report::new(findings)
}

/// Checks the small files that a node reads when it starts. Returns them if they let it know who it is.
pub(crate) fn on_disk(file: &Path, findings: &mut Vec<Finding>) -> Option<(NodeConfig, Identity)> {
    let subject = Check::Configuration.of(file.display());
    let config = config::read::<NodeConfig>(file);
    let fix = "correct it, after the samples in deploy/";
    let config = config.inspect_err(|error| findings.push(subject.failed(error, fix))).ok()?;
    let identity = identity::load(&config.name, &config.identity, findings)?;
    let member = &identity.charter().members[identity.peer().member.index()];
    findings.extend(config.role.secret().map(|file| identity::secret(file, member)));
    findings.extend(config.role.https().map(|https| identity::https(&config.name, https)));
    findings.extend(config.role.ledger().and_then(|it| ledger::certificate(&config.name, it)));
    findings.extend(config.role.store().and_then(|it| identity::store_authority(&config.name, it)));
    let startable = || {
        Node::new(&config)?;
        config.check_public_listener()?;
        config.role.tokens().map(config::Tokens::read).transpose()?;
        if let RoleConfig::Ledger { file } = &config.role {
            stores::can_write(&file.with_file_name("."))?;
        }
        if let RoleConfig::Trainer(config::TrainerConfig { reason_codes: Some(consent), .. }) = &config.role {
            config::read::<member::reasons::Codebook>(&file.with_file_name("").join(&consent.codes))?;
        }
        config.check_log_dir()?;
        config.log_dir.iter().chain([&config.data_dir]).try_for_each(|folder| stores::can_write(folder))
    };
    findings
        .push(startable().map_or_else(|error| subject.failed(error, fix), |()| subject.ok("it is valid")));
    Some((config, identity))
}

/// A new gateway or coordinator may have been given a store of its own, which works and is empty. A trainer or an
/// embedder cannot ask the ledger what is served, so its store is held only to the versions that it has signed.
async fn served_version(role: &RoleConfig, identity: &Identity) -> Option<Finding> {
    let charter = identity.charter();
    if let RoleConfig::Worker(worker) = role
        && let Some(failure) = stores::is_the_trainers(worker, identity).await
    {
        return Some(failure);
    }
    let Some(ledger) = role.ledger() else {
        return stores::past_tables(charter.name(identity.peer().member), role.store()?).await;
    };
    let ledger = Ledger::connect(ledger, identity).ok()?;
    let served = control::ledger::keys::record(&ledger).await.ok()?.0.serving.active?;
    Some(stores::holds(charter, charter.bank(), role.store()?, &served).await)
}

/// Those that it makes itself known to: a worker's employers, or else the coordinators. One is enough.
async fn superiors(role: &RoleConfig, identity: &Identity) -> Vec<Finding> {
    let (member, all) = match (role, role.enlist()) {
        (RoleConfig::Worker(worker), _) => (identity.peer().member, Vec::from_iter(worker.employers())),
        (_, None) => return Vec::new(),
        (_, Some(enlist)) if enlist.coordinators.is_empty() => {
            return vec![
                Check::Configuration.of("enlist.coordinators").failed("it is empty", "list the bank's"),
            ];
        }
        (_, Some(enlist)) => (
            identity.charter().bank(),
            enlist.coordinators.iter().map(|at| (Role::Coordinator, &at[..])).collect(),
        ),
    };
    let probe = async |&(role, at): &(Role, &str)| {
        reach::probe(identity, &format!("the {role} at {at}"), at, Peer { member, role }).await
    };
    let mut findings = join_all(all.iter().map(probe)).await;
    if findings.iter().any(|finding| finding.severity != Severity::Failed) {
        findings.iter_mut().for_each(|finding| finding.severity = finding.severity.min(Severity::Warning));
    }
    findings
}

/// Checks that the log's writer can be reached. A failure is only a warning, since this embedder would take over.
async fn writer(role: &RoleConfig, identity: &Identity) -> Option<Finding> {
    let RoleConfig::Embedder(embedder @ config::EmbedderConfig { intake: Some(_), .. }) = role else {
        return None;
    };
    let store = Store::open_even_if_away(&embedder.store).ok()?;
    let address = timeout(STORE_AWAITED_FOR, updates::writers_address(&store)).await.ok()?.ok()??;
    if address == embedder.address_for_peers() {
        return None;
    }
    let subject = Check::Reachability.of(format!("the writer of updates at {address}"));
    Some(match net::probe(identity, &address, identity.peer()).await {
        Ok(_) => subject.ok("submissions can be forwarded to it"),
        Err(error) => subject.warning(
            error,
            "if it runs, open that port to this member's other embedders, or give it `advertise_to_peers`. Until \
             then they take turns, and a submission may wait some seconds",
        ),
    })
}

async fn itself(config: &NodeConfig, identity: &Identity) -> Vec<Finding> {
    let (name, metrics) = (config.name.clone(), format!("http://{}/metrics", config.metrics));
    let subject = Check::Reachability.of(&name);
    let unbindable =
        [config.listen, config.metrics].map(|at| TcpListener::bind(at).err().map(|error| (at, error)));
    match unbindable {
        [None, None] => return vec![subject.warning("it is not running", "start it. Its ports are free")],
        [Some(_), Some(_)] if TcpListener::bind((config.listen.ip(), 0)).is_ok() => {}
        [Some((at, error)), _] | [_, Some((at, error))] => {
            let fix = "stop whatever holds that port, or choose another address of this machine";
            return vec![subject.failed(format!("it cannot listen on {at}: {error}"), fix)];
        }
    }
    let node = WatchedNode { name, role: identity.peer().role, metrics };
    let advertised = config.role.advertised().map(|address| async {
        let name = format!("{} at its advertised address", node.name);
        reach::probe(identity, &name, address, identity.peer()).await
    });
    let (watched, advertised) =
        tokio::join!(reach::watched(&node, identity.charter()), OptionFuture::from(advertised));
    [watched].into_iter().chain(advertised).chain(reach::slowness(&node).await).collect()
}
