//! Amending a running cluster's charter: every member's part of the runbook, played in turn.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use charter::{Amendment, Charter, PublicKey, Role, Secret};
use cluster::{
    config::{self, NodeConfig, RoleConfig, WatchedNode},
    identity::{CharterFile, Keys, LONGEST_LIFE_DAYS},
    store::StoreConfig,
};

use crate::{
    Lifetime, LocalCluster, LocalNode,
    found::{keep_credentials, new_keys, sign, write_toml},
    ports::Ports,
    write,
};

/// A node is ready once one gateway or coordinator has heard from it. The others get this long.
const SETTLING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Change {
    /// Lines of TOML, such as `cutoff = 0.1`.
    pub terms: Vec<String>,
    pub expel: Option<String>,
    /// Its table must be in the cluster's data folder.
    pub admit: Option<String>,
}

impl LocalCluster {
    /// Has the members sign the amendment, and restarts the running nodes on it, one replica at a time. With no
    /// change it only does the latter, which finishes an amendment that was interrupted.
    pub async fn amend(&mut self, change: &Change, lifetime: Lifetime) -> anyhow::Result<Charter> {
        ensure!(
            self.nodes.iter().all(|node| node.address.starts_with("127.")),
            "this cluster is on several machines; see \"Amend the charter\" in docs/runbook.md"
        );
        let mut charter = CharterFile::read(&self.dir.join("charter.toml"))?.signed()?;
        if !change.terms.is_empty() || change.expel.is_some() || change.admit.is_some() {
            charter = self.enact(&charter, change)?;
        }

        let (staying, leaving): (Vec<_>, Vec<_>) =
            self.nodes.iter().cloned().partition(|node| charter.member(&node.member).is_some());
        // A coordinator may begin a scheduled run at once, so the coordinators go last.
        let roles: [&[Role]; 4] =
            [&[Role::Ledger], &[Role::Trainer, Role::Embedder], &[Role::Gateway], &[Role::Coordinator]];
        for roles in roles {
            let mut waiting: Vec<_> = staying
                .iter()
                .filter(|node| roles.contains(&node.role) && node.running().is_some())
                .collect();
            while !waiting.is_empty() {
                let mut wave: Vec<LocalNode> = Vec::new();
                waiting.retain(|&node| {
                    let has_sibling =
                        wave.iter().any(|it| (&it.member, it.role) == (&node.member, node.role));
                    wave.extend((!has_sibling).then(|| node.clone()));
                    has_sibling
                });
                self.stop(&wave).await?;
                self.start_together(&wave, lifetime).await?;
                tokio::time::sleep(SETTLING).await;
            }
        }

        self.stop(&leaving).await?;
        self.nodes.retain(|node| charter.member(&node.member).is_some());
        let newcomers = self.set_up_newcomers(&charter)?;
        self.nodes.extend(newcomers.iter().cloned());
        self.list_for_the_operator()?;
        let is_running = staying.iter().any(|node| node.running().is_some());
        self.start_together(if is_running { &newcomers } else { &[] }, lifetime).await?;
        Ok(charter)
    }

    /// Puts a signed successor in the charter's place, and files the former one under `charters/`.
    fn enact(&self, former: &Charter, change: &Change) -> anyhow::Result<Charter> {
        let admit = change.admit.as_deref().map(|name| self.keys_of_newcomer(former, name)).transpose()?;
        let next = former.successor(&Amendment {
            terms: change.terms.clone(),
            cards: Vec::new(),
            expel: change.expel.clone(),
            admit: admit.map(|keys| keys.card().clone()),
        })?;
        let filed = file_away(&self.dir, former)?;
        // An expelled member keeps the charter that it signed, and with it can still give its reasons.
        for node in self.nodes.iter().filter(|node| next.member(&node.member).is_none()) {
            let mut config: NodeConfig = config::read(&node.config)?;
            config.identity.charter.clone_from(&filed);
            write_toml(&node.config, &config)?;
        }
        let keys = next.members.iter().map(|member| Keys::open(&self.keys_of(&member.name)));
        let draft = self.dir.join("next.toml");
        sign(&draft, &next, &keys.collect::<Result<Vec<_>, _>>()?)?;
        for kind in ["signatures", "toml"] {
            fs::rename(draft.with_extension(kind), self.dir.join("charter").with_extension(kind))?;
        }
        Ok(next)
    }

    /// A member that returns has its old keys, so that it can still read its own store.
    fn keys_of_newcomer(&self, charter: &Charter, name: &str) -> anyhow::Result<Keys> {
        let model = self.nodes.iter().find(|node| node.role == Role::Trainer);
        let config: NodeConfig = config::read(&model.context("the cluster has no trainer")?.config)?;
        let RoleConfig::Trainer(trainer) = config.role else { bail!("{} is not a trainer", config.name) };
        cluster::tables::find(&trainer.data, name)?;
        if let Some(history) = data::history_in(&trainer.data) {
            cluster::tables::find(&history, name)?;
        }
        let folder = self.keys_of(name);
        if folder.join("card.toml").exists() {
            return Keys::open(&folder);
        }
        let is_seeded = charter.members[0].public_key
            == PublicKey::of(&Secret::of_trial(charter.seed, &charter.members[0].name));
        new_keys(&folder, name, is_seeded.then_some(charter.seed))
    }

    /// Gives each member that has no nodes a set like the label holder's trainers and embedders.
    fn set_up_newcomers(&self, charter: &Charter) -> anyhow::Result<Vec<LocalNode>> {
        let is_model = |node: &&LocalNode| {
            node.member == charter.label_holder && matches!(node.role, Role::Trainer | Role::Embedder)
        };
        let (models, mut nodes) = (Vec::from_iter(self.nodes.iter().filter(is_model)), Vec::new());
        for member in charter.members.iter().filter(|it| self.nodes.iter().all(|node| node.member != it.name))
        {
            let mut ports = Ports::claim(3 * models.len() as u16, None)?;
            for model in &models {
                nodes.push(self.set_up_like(model, &member.name, &mut ports)?);
            }
        }
        Ok(nodes)
    }

    fn set_up_like(&self, model: &LocalNode, member: &str, ports: &mut Ports) -> anyhow::Result<LocalNode> {
        let (name, folder) = (model.name.replacen(&model.member, member, 1), self.keys_of(member));
        let file = model.config.with_file_name(format!("{name}.toml"));
        let mut config: NodeConfig = config::read(&model.config)?;
        let credentials = Keys::open(&folder)?.issue(&name, model.role, LONGEST_LIFE_DAYS)?;
        [config.identity.certificate, config.identity.key] = keep_credentials(&folder, &name, &credentials)?;
        (config.listen, config.metrics) = (ports.take(), ports.take());
        config.pid_file = Some(file.with_extension("pid"));
        config.data_dir.set_file_name(&name);
        config.name = name;
        let (store, enlist) = match &mut config.role {
            RoleConfig::Trainer(trainer) => {
                trainer.secret = folder.join("secret.toml");
                (&mut trainer.store, &mut trainer.enlist)
            }
            RoleConfig::Embedder(embedder) => (&mut embedder.store, &mut embedder.enlist),
            _ => bail!("{} is no trainer or embedder", model.name),
        };
        *store = beside(store, member);
        enlist.advertise = config.listen.to_string();
        write_toml(&file, &config)?;
        LocalNode::of(&config, file, (member, "127.0.0.1"), Path::new(&model.command[0]))
    }

    fn list_for_the_operator(&self) -> anyhow::Result<()> {
        let file = self.dir.join("operator.toml");
        let nodes = self.nodes.iter().map(WatchedNode::from).collect();
        write_toml(&file, &config::OperatorConfig { nodes, ..config::read(&file)? })
    }

    fn keys_of(&self, member: &str) -> PathBuf {
        self.dir.join("keys").join(member)
    }
}

/// Keeps a charter that is about to be replaced, since the receipts of its versions are verified against it.
pub(crate) fn file_away(dir: &Path, charter: &Charter) -> anyhow::Result<PathBuf> {
    let filed = dir.join(format!("charters/{:.32}.toml", charter.digest()));
    write(&filed, &charter.to_toml())?;
    fs::copy(dir.join("charter.signatures"), filed.with_extension("signatures"))?;
    Ok(filed)
}

/// On one machine, the members' stores differ only in the last part of their URLs.
fn beside(store: &StoreConfig, member: &str) -> StoreConfig {
    let above = store.url.trim_end_matches('/').rsplit_once('/').map_or("", |(above, _)| above);
    StoreConfig { url: format!("{above}/{member}"), ..store.clone() }
}
