//! Amending a running cluster's charter: every member's part of the runbook, played in turn.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use charter::{Amendment, Charter, Digest, PublicKey, Role, Secret};
use cluster::{
    config::{self, NodeConfig, RoleConfig, TrainerConfig, WatchedNode},
    files::{self, Readers},
    identity::{CharterFile, Keys},
    store::StoreConfig,
};

use crate::{
    Lifetime, LocalCluster, LocalNode, Settings,
    found::{Founding, new_keys, sign, write_toml},
    posts, write,
};

/// A node is ready once one gateway or coordinator has heard from it. The others get this long.
const SETTLING: Duration = Duration::from_secs(1);
/// It names the nodes that an amendment is about to start, until they are ready.
const RESTARTING: &str = "nodes/restarting";
/// An amendment keeps it locked while it runs.
const LOCK: &str = "nodes/amending";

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
        let _lock = self.lock_amendments()?;
        self.install_draft()?;
        let mut charter = CharterFile::read(&self.dir.join("charter.toml"))?.signed()?;
        if !change.terms.is_empty() || change.expel.is_some() || change.admit.is_some() {
            charter = self.enact(&charter, change)?;
        }

        let (staying, leaving): (Vec<_>, Vec<_>) =
            self.nodes.iter().cloned().partition(|node| charter.member(&node.member).is_some());
        if let Ok(names) = fs::read_to_string(self.dir.join(RESTARTING))
            && staying.iter().any(|node| node.running().is_some())
        {
            let left = staying.iter().filter(|node| names.lines().any(|name| name == node.name));
            self.restart(&Vec::from_iter(left.cloned()), lifetime).await?;
        }
        // A coordinator may begin a scheduled run at once, so the coordinators go last.
        let roles: [&[Role]; 5] = [
            &[Role::Ledger],
            &[Role::Trainer, Role::Embedder],
            &[Role::Worker],
            &[Role::Gateway],
            &[Role::Coordinator],
        ];
        for roles in roles {
            let mut waiting: Vec<_> = staying
                .iter()
                .filter(|node| roles.contains(&node.role) && node.running().is_some())
                .collect();
            while !waiting.is_empty() {
                let mut wave: Vec<LocalNode> = Vec::new();
                waiting.retain(|&node| {
                    let has_sibling = node.role != Role::Worker
                        && wave.iter().any(|it| (&it.member, it.role) == (&node.member, node.role));
                    wave.extend((!has_sibling).then(|| node.clone()));
                    has_sibling
                });
                self.restart(&wave, lifetime).await?;
                tokio::time::sleep(SETTLING).await;
            }
        }

        self.stop(&leaving).await?;
        // An expelled member keeps the charter that it signed, and with it can still give its reasons.
        for node in &leaving {
            let mut config: NodeConfig = config::read(&node.config)?;
            let mut filed = charter.amends.iter().map(|&digest| filed_at(&self.dir, digest));
            let has_signed =
                |it: &PathBuf| CharterFile::read(it).is_ok_and(|it| it.draft.member(&node.member).is_some());
            config.identity.charter = filed.find(has_signed).unwrap_or(config.identity.charter);
            write_toml(&node.config, &config)?;
        }
        self.nodes.retain(|node| charter.member(&node.member).is_some());
        let newcomers = self.set_up_newcomers(&charter)?;
        self.nodes.extend(newcomers.iter().cloned());
        self.list_for_the_operator()?;
        let is_running = staying.iter().any(|node| node.running().is_some());
        self.restart(if is_running { &newcomers } else { &[] }, lifetime).await?;
        Ok(charter)
    }

    /// Two at once would sign rival successors of one charter, and stop both replicas of a role.
    fn lock_amendments(&self) -> anyhow::Result<Held> {
        let path = self.dir.join(LOCK);
        let file = File::create(&path).with_context(|| format!("cannot open {}", path.display()))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!(
                    "another `tribunal amend` is at work on this cluster; run this one again when that has ended"
                )
            }
            locked => Ok(locked.map(|()| Held(file))?),
        }
    }

    /// If this is cut short, the next amendment does it again before it stops any other node.
    async fn restart(&mut self, nodes: &[LocalNode], lifetime: Lifetime) -> anyhow::Result<()> {
        let note = self.dir.join(RESTARTING);
        write(&note, &Vec::from_iter(nodes.iter().map(|node| node.name.as_str())).join("\n"))?;
        self.save()?;
        self.stop(nodes).await?;
        // A member's nodes are ready only while they hear from one of the bank's, which may have been stopped.
        let is_down = |role| !self.nodes.iter().any(|node| node.role == role && node.running().is_some());
        let needs = [(Role::Embedder, Role::Gateway), (Role::Trainer, Role::Coordinator)];
        let unready = Vec::from_iter(needs.into_iter().filter(|it| is_down(it.1)).map(|it| it.0));
        self.start_together(nodes, &unready, lifetime).await?;
        Ok(fs::remove_file(note)?)
    }

    /// An amendment counts once its signatures are in the charter's place. This makes its text follow them.
    fn install_draft(&self) -> anyhow::Result<()> {
        let signatures = |name: &str| fs::read(self.dir.join(name).with_extension("signatures")).ok();
        if signatures("next").is_some_and(|next| Some(next) == signatures("charter")) {
            if self.dir.join("next.toml").exists() {
                fs::rename(self.dir.join("next.toml"), self.dir.join("charter.toml"))?;
                files::sync(&self.dir.join("charter.toml"))?;
            }
            fs::remove_file(self.dir.join("next.signatures"))?;
        }
        Ok(())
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
        file_away(&self.dir, former)?;
        let draft = self.dir.join("next.toml");
        sign(&draft, &next, &self.keys_of_all(&next)?)?;
        let signatures = files::read(&draft.with_extension("signatures"))?;
        files::replace(&self.dir.join("charter.signatures"), &signatures, Readers::Anyone)?;
        self.install_draft().map(|()| next)
    }

    /// A member that returns has its old keys, so that it can still read its own store.
    fn keys_of_newcomer(&self, charter: &Charter, name: &str) -> anyhow::Result<Keys> {
        let (_, trainer) = self.a_trainer()?;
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

    /// Gives each member that has no nodes as many as the label holder has, set up as `up` would have.
    fn set_up_newcomers(&self, charter: &Charter) -> anyhow::Result<Vec<LocalNode>> {
        let (model, TrainerConfig { data, store, enlist, .. }) = self.a_trainer()?;
        // On one machine, the members' stores differ only in the last part of their URLs.
        let above = store.url.trim_end_matches('/').rsplit_once('/').map_or("", |(above, _)| above);
        let settings = Settings {
            program: model.command[0].clone().into(),
            store: Some(StoreConfig { url: above.into(), ..store.clone() }),
            tls: self.authority.is_some(),
            ..Settings::default()
        };
        let (dir, keys) = (self.dir.clone(), self.keys_of_all(charter)?);
        let founding = Founding {
            settings: &settings,
            machines: None,
            dir,
            data,
            charter: charter.clone(),
            keys,
            servers: Vec::new(),
        };

        let mut newcomers = charter.member_names();
        newcomers.retain(|name| self.nodes.iter().all(|node| node.member != *name));
        let count =
            |role| self.nodes.iter().filter(|it| (&it.member, it.role) == (&model.member, role)).count();
        let (posts, _ports) =
            posts::of_newcomers(&self.dir, &newcomers, count(Role::Trainer), count(Role::Worker))?;
        founding.write_intakes(&posts)?;
        let ledger = self.operator_config()?.ledger;
        posts.iter().map(|post| founding.node(post, &posts, &ledger, &enlist.coordinators)).collect()
    }

    fn a_trainer(&self) -> anyhow::Result<(&LocalNode, TrainerConfig)> {
        // One on a site has the bank's own bucket, which is no model for another member's store.
        let is_typical = |node: &&LocalNode| node.role == Role::Trainer && node.site.is_none();
        let node = self.nodes.iter().find(is_typical).context("there is no trainer")?;
        match config::read::<NodeConfig>(&node.config)?.role {
            RoleConfig::Trainer(trainer) => Ok((node, trainer)),
            _ => bail!("{} is not a trainer", node.name),
        }
    }

    fn keys_of_all(&self, charter: &Charter) -> anyhow::Result<Vec<Keys>> {
        charter.members.iter().map(|member| Keys::open(&self.keys_of(&member.name))).collect()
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
pub(crate) fn file_away(dir: &Path, charter: &Charter) -> anyhow::Result<()> {
    let filed = filed_at(dir, charter.digest());
    write(&filed, &charter.to_toml())?;
    fs::copy(dir.join("charter.signatures"), filed.with_extension("signatures"))?;
    files::sync(&filed.with_extension("signatures"))?;
    Ok(())
}

fn filed_at(dir: &Path, charter: Digest) -> PathBuf {
    dir.join(format!("charters/{charter:.32}.toml"))
}

/// A locked file. Closing it would not be enough, since a child that is being started shares the lock until it runs.
struct Held(File);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

#[test]
fn the_lock_ends_even_if_a_child_process_has_a_copy_of_its_descriptor() {
    let path = std::env::temp_dir().join(format!("tribunal-lock-{}", std::process::id()));
    let (held, next) = (Held(File::create(&path).unwrap()), File::open(&path).unwrap());
    fs::remove_file(&path).unwrap();
    held.0.lock().unwrap();
    let _childs = held.0.try_clone().unwrap();
    drop(held);
    next.try_lock().unwrap();
}
