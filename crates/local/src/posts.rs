//! Which nodes there are, and where each listens.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use charter::{Charter, Role};
use cluster::store::StoreConfig;
use serde::Deserialize;

use crate::{LocalCluster, ports::Ports};

const FIRST_PORT_ON_MACHINES: u16 = 7000;

/// Which machine runs what. Each needs a copy of the cluster's folder, at the same path.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machines {
    pub machines: Vec<Machine>,
    /// By member.
    pub stores: BTreeMap<String, StoreConfig>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub host: String,
    pub member: String,
    pub roles: Vec<Role>,
}

/// One node to be.
pub struct Post {
    pub name: String,
    pub member: String,
    pub role: Role,
    pub host: String,
    pub listen: SocketAddr,
    pub metrics: SocketAddr,
    /// Where an embedder takes updates.
    pub intake: Option<SocketAddr>,
}

impl Post {
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.listen.port())
    }
}

impl Machines {
    pub(crate) fn posts(&self) -> Vec<Post> {
        let mut ports =
            (FIRST_PORT_ON_MACHINES..).map(|port| SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)));
        posts(&self.machines, || ports.next().expect("the range has no end"))
    }
}

/// Replicas of every role on this machine, on the ports that a former cluster had if those are free.
pub fn on_loopback(
    charter: &Charter,
    replicas: usize,
    embeds_ledger: bool,
    former: Option<&LocalCluster>,
) -> anyhow::Result<(Vec<Post>, Ports)> {
    let intakes = replicas * charter.members.len();
    let machine =
        |member: &String, roles| Machine { host: "127.0.0.1".into(), member: member.clone(), roles };
    let replicas = |roles: [Role; 2]| roles.iter().flat_map(|&role| vec![role; replicas]).collect();
    let ledger = Vec::from_iter(embeds_ledger.then_some(Role::Ledger));
    let hub = [ledger, replicas([Role::Coordinator, Role::Gateway])].concat();
    let members =
        charter.members.iter().map(|member| machine(&member.name, replicas([Role::Trainer, Role::Embedder])));
    let machines: Vec<_> = [machine(&charter.label_holder, hub)].into_iter().chain(members).collect();

    let nodes: usize = machines.iter().map(|machine| machine.roles.len()).sum();
    let former = former.and_then(|former| former.nodes.first()?.address.parse::<SocketAddr>().ok());
    let mut ports = Ports::claim((2 * nodes + intakes) as u16, former.map(|address| address.port()))?;
    Ok((posts(&machines, || ports.take()), ports))
}

fn posts(machines: &[Machine], mut socket: impl FnMut() -> SocketAddr) -> Vec<Post> {
    let mut posts: Vec<Post> = Vec::new();
    for Machine { host, member, roles } in machines {
        for &role in roles {
            let index = posts.iter().filter(|post| (&post.member, post.role) == (member, role)).count();
            let name = format!("{member}-{role}-{index}");
            posts.push(Post {
                name,
                member: member.clone(),
                role,
                host: host.clone(),
                listen: socket(),
                metrics: socket(),
                intake: None,
            });
        }
    }
    posts.iter_mut().filter(|post| post.role == Role::Embedder).for_each(|post| post.intake = Some(socket()));
    posts
}
