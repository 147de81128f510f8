//! The whole consortium, as its operator sees it. In a cluster that `up` made, that includes every
//! member's files and store. Elsewhere those are the member's own to check.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use charter::{MemberId, Role};
use client::Client;
use cluster::{
    config::OperatorConfig,
    identity::{Identity, Peer},
    store::StoreConfig,
    work::Headcount,
};
use control::operator::Operator;
use futures::future::join_all;
use local::{LocalCluster, LocalNode};

use crate::{Check, Finding, Report, data_files, identity, ledger, node, reach, sites, stores};

pub async fn consortium(dir: &Path) -> Report {
    let mut findings = Vec::new();
    if let Some(view) = View::open(dir, &mut findings) {
        let charter = view.identity.charter();
        let works = view.stores.iter().map(|(&member, store)| stores::works(charter.name(member), store));
        let (data, stores, ledger, watched, gateways, sites, slow) = tokio::join!(
            data_files::check(charter, view.data.clone()),
            join_all(works),
            view.through_the_ledger(),
            join_all(view.config.nodes.iter().map(|node| reach::watched(node, charter))),
            gateways(dir),
            sites::check(&view.config, &charter.label_holder),
            join_all(view.config.nodes.iter().map(reach::slowness)),
        );
        findings.extend([data, stores, ledger, watched, gateways, sites, slow.concat()].concat());
        findings.extend(stores::certificates(view.stores.values()).await);
    }
    Report::new(findings)
}

/// What is in the operator's sight.
struct View {
    config: OperatorConfig,
    identity: Identity,
    /// Whether `up` made the cluster, in which case `config` lists every node.
    is_local: bool,
    data: BTreeSet<(String, PathBuf)>,
    stores: BTreeMap<MemberId, StoreConfig>,
}

impl View {
    fn open(dir: &Path, findings: &mut Vec<Finding>) -> Option<Self> {
        let opened = OperatorConfig::in_folder(dir).and_then(|config| Ok((config, LocalCluster::find(dir)?)));
        let subject = Check::Configuration.of(dir.display());
        let fix =
            "correct --dir, or the file, after deploy/operator.toml. A member checks its nodes with --config";
        let (config, cluster) = opened.inspect_err(|error| findings.push(subject.failed(error, fix))).ok()?;
        let identity = identity::load("the operator", &config.identity, findings)?;
        findings.extend(ledger::certificate("the operator", &config.ledger));
        let stores = [(identity.charter().bank(), config.store.clone())].into();
        let mut view = Self { config, identity, is_local: cluster.is_some(), data: BTreeSet::new(), stores };
        let is_here = |node: &&LocalNode| node.address.starts_with("127.") || node.running().is_some();
        for node in cluster.iter().flat_map(|cluster| &cluster.nodes).filter(is_here) {
            if let Some((config, identity)) = node::on_disk(&node.config, findings) {
                view.data.extend(config.role.data().map(|folder| (node.member.clone(), folder.to_owned())));
                view.stores.extend(config.role.store().map(|store| (identity.peer().member, store.clone())));
            }
        }
        Some(view)
    }

    async fn through_the_ledger(&self) -> Vec<Finding> {
        let (config, charter) = (&self.config, self.identity.charter());
        let (mut findings, any_answers) = ledger::servers(&config.ledger, &self.identity).await;
        // Where this fails, a check of the store or of the ledger has said why.
        let Ok(operator) = Operator::new(config) else {
            return findings;
        };
        if !any_answers {
            return findings;
        }
        let version = async {
            let record = operator.record().await.ok();
            let Some((served, draw)) = record.and_then(|it| Some((it.serving.active?, it.draw))) else {
                return Vec::new();
            };
            let labels = async {
                let (bank, draw) = (charter.bank(), draw?);
                stores::noisy_labels(charter.name(bank), self.stores.get(&bank)?, draw.run, draw.digest).await
            };
            let held =
                self.stores.iter().map(|(&member, store)| stores::holds(charter, member, store, &served));
            let (held, labels, served) =
                tokio::join!(join_all(held), labels, ledger::served(charter, &served, &operator));
            [held, Vec::from_iter(labels), served].concat()
        };
        let (record, leader, run, lost, version, enlisted) = tokio::join!(
            ledger::record(&operator),
            ledger::leader(&operator),
            ledger::last_run(&operator),
            ledger::lost_updates(&operator),
            version,
            self.enlisted(&operator),
        );
        findings.extend([vec![record, leader], Vec::from_iter(run), lost, version, enlisted].concat());
        findings
    }

    /// The members' nodes, which the operator of a real deployment knows only from the ledger.
    async fn enlisted(&self, operator: &Operator) -> Vec<Finding> {
        let (identity, charter) = (&self.identity, self.identity.charter());
        if self.is_local {
            return Vec::new();
        }
        let enlisted = operator.enlisted().await.unwrap_or_default();
        let probe = async |(peer, address): &(Peer, String)| {
            let name = format!("{} at {address}", identity.describe(*peer));
            let mut finding = reach::probe(identity, &name, address, *peer).await;
            if let (Check::Reachability, Some(fix)) = (finding.check, &mut finding.fix) {
                *fix += &format!(". If it is gone for good, run `tribunal repair forget {address}`");
            }
            finding
        };
        let mut findings = join_all(enlisted.iter().map(probe)).await;
        for (member, Headcount { up, silent }) in operator.workers().await.unwrap_or_default() {
            let subject = Check::Reachability.of(format!("{member}'s workers"));
            let fix = "runs go on without them. That member runs `tribunal doctor --config` on each";
            findings.push(match silent {
                0 => subject.ok(format!("its trainer hears from {up}")),
                _ => subject.warning(format!("{silent} of {} have fallen silent", up + silent), fix),
            });
        }
        for member in charter.everyone().iter() {
            let posts = [Role::Trainer, Role::Embedder].map(|role| Peer { member, role });
            for vacant in posts.into_iter().filter(|post| enlisted.iter().all(|(peer, _)| peer != post)) {
                let fix = "that member starts one, and runs `tribunal doctor --config` on it";
                findings
                    .push(Check::Reachability.of(identity.describe(vacant)).failed("none has enlisted", fix));
            }
        }
        findings
    }
}

async fn gateways(dir: &Path) -> Vec<Finding> {
    match local::gateways_in(dir).and_then(|gateways| Ok((gateways.urls.clone(), Client::new(gateways)?))) {
        Ok((urls, client)) => {
            join_all(urls.iter().enumerate().map(|(index, url)| reach::gateway(&client, index, url))).await
        }
        Err(error) => vec![Check::Configuration.of("gateways").failed(error, "see deploy/operator.toml")],
    }
}
