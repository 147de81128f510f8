//! Whether the bank would go on after the loss of any one site. Nodes say where they are, and `operator.toml` says it
//! of the ledger's and the store's servers.

use std::collections::BTreeSet;

use charter::Role;
use cluster::{
    config::{OperatorConfig, WatchedNode},
    net::metrics_page,
};
use futures::future::join_all;

use crate::{Check, Finding};

const ROLES: [Role; 4] = [Role::Gateway, Role::Embedder, Role::Coordinator, Role::Trainer];

/// One of the bank's nodes that answers.
struct Placed {
    name: String,
    role: Role,
    site: Option<String>,
    /// The servers that its own configuration lists, for the ledger and for the store.
    servers: [Vec<String>; 2],
}

pub async fn check(config: &OperatorConfig, bank: &str) -> Vec<Finding> {
    let place = async |node: &WatchedNode| {
        let metrics = metrics_page(&node.metrics, "/metrics").await.ok()??;
        let labels = metrics.lines().find_map(|line| line.strip_prefix("tribunal_node_info{"))?;
        let label =
            |name: &str| Some(labels.split_once(&format!(",{name}=\""))?.1.split('"').next()?.to_owned());
        (label("member")? == bank).then(|| Placed {
            name: node.name.clone(),
            role: node.role,
            site: label("site"),
            servers: ["ledger", "store"]
                .map(|it| label(it).unwrap_or_default().split_whitespace().map(String::from).collect()),
        })
    };
    let nodes = join_all(config.nodes.iter().filter(|node| ROLES.contains(&node.role)).map(place)).await;
    judge(&Vec::from_iter(nodes.into_iter().flatten()), config)
}

fn judge(nodes: &[Placed], config: &OperatorConfig) -> Vec<Finding> {
    let sites = BTreeSet::from_iter(nodes.iter().flat_map(|node| &node.site).chain(config.sites.values()));
    if sites.is_empty() {
        return Vec::new();
    }
    let (ledger, store) = (&config.ledger.urls, &config.store.endpoints);
    let mut findings = Vec::new();
    for node in nodes.iter().filter(|node| node.site.is_none()) {
        let fix = "give it a `site` in its configuration, and restart it";
        findings.push(Check::Sites.of(&node.name).failed("it names no site, though others do", fix));
    }
    // One address that is on no site is a service which spans them by itself, as Amazon's does.
    let is_service = store.len() <= 1 && !store.iter().any(|url| config.sites.contains_key(url));
    let is_placed = |url: &&String| config.sites.contains_key(*url);
    for url in ledger.iter().chain(store.iter().filter(|_| !is_service)).filter(|url| !is_placed(url)) {
        let fix = "add it to `[sites]` in operator.toml. The ledger must be etcd: see docs/two-sites.md";
        findings.push(Check::Sites.of(url).failed("nothing says which site this server is on", fix));
    }
    if is_service {
        let (subject, fix) = (Check::Sites.of(&config.store.url), "see docs/two-sites.md");
        findings.push(match config.store.url.starts_with("s3://") {
            true => subject.warning("only its provider knows whether this store outlasts a site", fix),
            false => subject.failed("the bank's store is a folder, which is on one site", fix),
        });
    }
    for site in sites {
        let outlasts = |node: &Placed| node.site.as_ref().is_some_and(|its| its != site);
        let is_left = |role: &Role| nodes.iter().any(|node| node.role == *role && outlasts(node));
        let mut losses = Vec::from_iter(ROLES.iter().filter(|it| !is_left(it)).map(|it| format!("no {it}")));
        let left = |role| nodes.iter().filter(move |node| node.role == role && outlasts(node));
        // Its answers would wait for the store, which is too slow for their deadline.
        let is_alone = |gateway: &Placed| left(Role::Embedder).all(|mirror| mirror.site == gateway.site);
        if is_left(&Role::Embedder) && left(Role::Gateway).any(is_alone) {
            losses.push("a gateway with no embedder on another site".into());
        }
        for (servers, whose) in [(ledger, "ledger"), (store, "store")] {
            let there = servers.iter().filter(|url| config.sites.get(*url) == Some(site)).count();
            losses.extend(
                (there > 0 && 2 * there >= servers.len())
                    .then(|| format!("no majority of the {whose}'s servers")),
            );
        }
        for node in nodes.iter().filter(|node| outlasts(node)) {
            for (listed, whose) in node.servers.iter().zip(["ledger", "store"]) {
                if !listed.is_empty() && listed.iter().all(|url| config.sites.get(url) == Some(site)) {
                    losses.push(format!("{} with none of the {whose}'s servers that it lists", node.name));
                }
            }
        }
        let subject = Check::Sites.of(site);
        let fix = "run each of the bank's roles on both sites and an embedder on the third, and list them under `nodes` \
                   in operator.toml. The ledger and the store need a server on each of three, and each node must list them all";
        findings.push(match &losses[..] {
            [] => subject.ok("the bank would go on without it"),
            _ => subject.failed(format!("its loss would leave {}", losses.join(", ")), fix),
        });
    }
    findings
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Severity;

    /// The failures of a sound layout, after an edit.
    fn failures(edit: impl FnOnce(&mut Vec<Placed>, &mut OperatorConfig)) -> Vec<String> {
        let mut config: OperatorConfig = serde_json::from_value(serde_json::json!({
            "identity": {"charter": "", "certificate": "", "key": ""},
            "ledger": {"urls": ["etcd://a", "etcd://b", "etcd://c"]},
            "store": {"url": "s3://bank", "endpoints": ["https://a", "https://b", "https://c"]},
            "sites": {
                "etcd://a": "north", "etcd://b": "south", "etcd://c": "third",
                "https://a": "north", "https://b": "south", "https://c": "third",
            },
        }))
        .unwrap();
        let on = |site: &str| {
            ROLES.map(|role| Placed {
                name: format!("{site}-{role}"),
                role,
                site: Some(site.into()),
                servers: <_>::default(),
            })
        };
        let mut nodes = Vec::from_iter(on("north").into_iter().chain(on("south")));
        nodes.extend(on("third").into_iter().filter(|node| node.role == Role::Embedder));
        edit(&mut nodes, &mut config);
        let failed = judge(&nodes, &config).into_iter().filter(|it| it.severity == Severity::Failed);
        failed.map(|it| format!("{}: {}", it.subject, it.detail)).collect()
    }

    #[test]
    fn a_layout_fails_exactly_if_it_has_sites_and_the_loss_of_one_would_stop_it() {
        assert!(failures(|_, _| ()).is_empty());
        assert!(failures(|_, config| config.store.endpoints.clear()).is_empty());
        let without_sites = failures(|nodes, config| {
            nodes.iter_mut().for_each(|node| node.site = None);
            config.sites.clear();
        });
        assert!(without_sites.is_empty());

        let alone = |site| format!("{site}: its loss would leave a gateway with no embedder on another site");
        assert_eq!(failures(|nodes, _| _ = nodes.pop()), ["north", "south"].map(alone));
        assert_eq!(
            failures(|nodes, _| _ = (nodes.pop(), nodes.remove(1))),
            [&alone("north"), "south: its loss would leave no embedder", &alone("third")]
        );
        assert_eq!(
            failures(|nodes, _| nodes[0].site = None),
            ["north-gateway: it names no site, though others do", "south: its loss would leave no gateway"]
        );
        assert_eq!(
            failures(|_, config| _ = config.sites.insert("etcd://c".into(), "north".into())),
            ["north: its loss would leave no majority of the ledger's servers"]
        );
        assert_eq!(failures(|_, config| _ = config.store.endpoints.pop()).len(), 2);
        assert_eq!(
            failures(
                |nodes, config| nodes[4].servers = [vec!["etcd://a".into()], config.store.endpoints.clone()]
            ),
            ["north: its loss would leave south-gateway with none of the ledger's servers that it lists"]
        );
        assert_eq!(
            failures(|_, config| _ = config.sites.remove("https://c")),
            ["https://c: nothing says which site this server is on"]
        );
        assert_eq!(
            failures(|_, config| config.store = cluster::store::StoreConfig::folder("/store".as_ref())),
            ["file:///store: the bank's store is a folder, which is on one site"]
        );
    }
}
