//! Which nodes there are, and where each listens.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
};

use charter::{Charter, Role};
use cluster::store::StoreConfig;
use serde::Deserialize;

use crate::{LocalCluster, ports::Ports, sites};

const MEMBER_ROLES: [Role; 2] = [Role::Trainer, Role::Embedder];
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
    pub site: Option<String>,
}

/// One node to be.
pub struct Post {
    pub name: String,
    pub member: String,
    pub role: Role,
    pub host: String,
    pub site: Option<String>,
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
    dir: &Path,
    charter: &Charter,
    (replicas, workers): (usize, usize),
    embeds_ledger: bool,
    has_two_sites: bool,
    former: Option<&LocalCluster>,
) -> anyhow::Result<(Vec<Post>, Ports)> {
    let mut hub = this_machine(&charter.label_holder, [Role::Coordinator, Role::Gateway], replicas);
    hub.roles.splice(..0, embeds_ledger.then_some(Role::Ledger));
    let members = charter.members.iter().map(|member| {
        let mut machine = of_member(&member.name, replicas, workers);
        let has_third_site = has_two_sites && member.name == charter.label_holder;
        machine.roles.extend(has_third_site.then_some(Role::Embedder));
        machine
    });
    let former = former.and_then(|former| former.nodes.first()?.address.parse::<SocketAddr>().ok());
    on_free_ports(
        dir,
        [hub].into_iter().chain(members).collect(),
        if has_two_sites { sites::SERVER_PORTS } else { 0 },
        former.map(|address| address.port()),
    )
}

/// The nodes of members that join a cluster on this machine.
pub fn of_newcomers(
    dir: &Path,
    members: &[String],
    replicas: usize,
    workers: usize,
) -> anyhow::Result<(Vec<Post>, Ports)> {
    on_free_ports(dir, members.iter().map(|member| of_member(member, replicas, workers)).collect(), 0, None)
}

fn of_member(member: &str, replicas: usize, workers: usize) -> Machine {
    let mut machine = this_machine(member, MEMBER_ROLES, replicas);
    machine.roles.extend(vec![Role::Worker; workers]);
    machine
}

fn this_machine(member: &str, roles: [Role; 2], replicas: usize) -> Machine {
    let roles = roles.iter().flat_map(|&role| vec![role; replicas]).collect();
    Machine { host: "127.0.0.1".into(), member: member.into(), roles, site: None }
}

/// The `reserved` ports are those just below the first post's.
fn on_free_ports(
    dir: &Path,
    machines: Vec<Machine>,
    reserved: u16,
    preferred: Option<u16>,
) -> anyhow::Result<(Vec<Post>, Ports)> {
    let roles = machines.iter().flat_map(|machine| &machine.roles);
    let count: u16 = roles.map(|&role| 2 + u16::from(role == Role::Embedder)).sum();
    let mut ports = Ports::claim(dir, reserved + count, preferred)?;
    (0..reserved).for_each(|_| _ = ports.take());
    Ok((posts(&machines, || ports.take()), ports))
}

fn posts(machines: &[Machine], mut socket: impl FnMut() -> SocketAddr) -> Vec<Post> {
    let mut posts: Vec<Post> = Vec::new();
    for Machine { host, member, roles, site } in machines {
        for &role in roles {
            let index = posts.iter().filter(|post| (&post.member, post.role) == (member, role)).count();
            let name = format!("{member}-{role}-{index}");
            posts.push(Post {
                name,
                member: member.clone(),
                role,
                host: host.clone(),
                site: site.clone(),
                listen: socket(),
                metrics: socket(),
                intake: None,
            });
        }
    }
    posts.iter_mut().filter(|post| post.role == Role::Embedder).for_each(|post| post.intake = Some(socket()));
    posts
}
