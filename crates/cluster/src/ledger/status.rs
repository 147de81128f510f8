//! What an etcd server says of itself, and whether that is safe to go on with.

use std::time::Duration;

use tokio::{sync::OnceCell, time::timeout};

use super::{
    CALL_TIMEOUT, Ledger, Server,
    etcd::{StatusRequest, maintenance_client::MaintenanceClient},
};
use crate::identity::Expiry;

/// For each line of releases, the first that never serves a stale read after a pause. Later lines began with the fix.
const FIRST_SOUND: [[u64; 3]; 3] = [[3, 4, 42], [3, 5, 28], [3, 6, 9]];
/// The releases that can drop a write when they restart. etcd's makers have withdrawn them.
const FORKING: [[u64; 3]; 3] = [[3, 5, 0], [3, 5, 1], [3, 5, 2]];
/// What etcd takes if it is given no `--quota-backend-bytes`.
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
const QUOTA_METRIC: &str = "etcd_server_quota_backend_bytes ";
const MAKE_ROOM: &str = "run `etcdctl compact`, `etcdctl defrag` and `etcdctl alarm disarm`, \
    and start etcd with `--auto-compaction-retention`; see docs/runbook.md";

#[derive(Clone, Debug, Default)]
pub struct EtcdStatus {
    pub release: String,
    pub bytes: u64,
    pub quota_bytes: u64,
    /// The alarms that it has raised, such as `NOSPACE` and `CORRUPT`.
    pub alarms: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trouble {
    /// etcd takes no writes now.
    pub is_grave: bool,
    pub problem: String,
    pub fix: &'static str,
}

impl EtcdStatus {
    /// How this release can make the ledger lie, if it can.
    pub fn flaw(&self) -> Option<&'static str> {
        let mut numbers = self.release.split(['.', '-', '+']).map(|number| number.parse().ok());
        let release = [numbers.next()??, numbers.next()??, numbers.next()??];
        if FORKING.contains(&release) {
            return Some("can drop a write when it restarts, and serve a stale read after a pause");
        }
        let first_sound = FIRST_SOUND.into_iter().find(|first| first[..2] >= release[..2])?;
        (release < first_sound).then_some("can serve a stale read after a pause")
    }

    /// The server's alarms, or else a warning if it is filling. One that compacts stays far below half of any usual
    /// quota.
    pub fn troubles(&self) -> Vec<Trouble> {
        let size =
            format!("{:.1} of its quota of {:.1} MB", self.bytes as f64 / 1e6, self.quota_bytes as f64 / 1e6);
        let alarm = |name: &String| {
            let (meaning, fix) = match name.as_str() {
                "NOSPACE" => (format!("it is full, at {size}"), MAKE_ROOM),
                _ => (
                    "its servers may disagree".into(),
                    "replace the server that `etcdctl alarm list` names; see docs/etcd-and-s3.md",
                ),
            };
            let problem = format!(
                "etcd has raised the alarm {name}: {meaning}. It takes no writes, so no update is served, and gateways stop being ready once their leases end"
            );
            Trouble { is_grave: true, problem, fix }
        };
        if self.alarms.is_empty() && self.bytes > self.quota_bytes / 2 {
            let problem = format!("etcd has used {size}, and takes no writes once that is full");
            return vec![Trouble { is_grave: false, problem, fix: MAKE_ROOM }];
        }
        self.alarms.iter().map(alarm).collect()
    }
}

/// Before release 3.6, only a server's page of metrics has its quota. That is read once for each connection.
pub(super) type KnownQuota = parking_lot::Mutex<(commit::Moment, std::sync::Arc<OnceCell<u64>>)>;

impl Ledger {
    /// The status of each server that is an etcd and answers in good time. It needs no quorum.
    pub async fn etcd_statuses(&self) -> Vec<EtcdStatus> {
        let statuses =
            self.servers.all().iter().map(|server| server.status(CALL_TIMEOUT.max(self.patience) / 2));
        futures::future::join_all(statuses).await.into_iter().flatten().collect()
    }

    /// When the certificate that the first server shows expires, if it is an etcd with TLS and answers.
    pub async fn etcd_expiry(&self) -> Option<Expiry> {
        self.servers.all().first()?.etcd.as_ref()?.server_expiry().await
    }
}

impl Server {
    async fn status(&self, patience: Duration) -> Option<EtcdStatus> {
        self.etcd.as_ref()?;
        // A task of its own, since a call that is dropped while connecting leaves a dead connection for the next.
        let mut client = MaintenanceClient::new(self.channel.clone());
        let reply =
            tokio::spawn(timeout(
                super::SLOW_CALL_TIMEOUT,
                async move { client.status(StatusRequest {}).await },
            ));
        let reply = timeout(patience, reply).await.ok()?.ok()?.ok()?.ok()?.into_inner();
        let quota_bytes = match u64::try_from(reply.db_size_quota) {
            Ok(stated @ 1..) => stated,
            _ => {
                timeout(patience, self.quota_in_metrics()).await.ok().flatten().unwrap_or(DEFAULT_QUOTA_BYTES)
            }
        };
        let alarm =
            |error: &String| Some(error.split_once("alarm:")?.1.split_whitespace().next()?.to_owned());
        let alarms = std::collections::BTreeSet::from_iter(reply.errors.iter().filter_map(alarm));
        let bytes = reply.db_size.unsigned_abs();
        Some(EtcdStatus { release: reply.version, bytes, quota_bytes, alarms: Vec::from_iter(alarms) })
    }

    async fn quota_in_metrics(&self) -> Option<u64> {
        let known = {
            let (mut known, connected) = (self.quota.lock(), *self.connected.lock());
            if known.0 != connected {
                *known = (connected, Default::default());
            }
            known.1.clone()
        };
        let read = async || {
            let page = self.etcd.as_ref()?.metrics().await.ok()?;
            let quota: f64 = page.lines().find_map(|line| line.strip_prefix(QUOTA_METRIC))?.parse().ok()?;
            // A negative quota is none at all.
            Some(if quota > 0.0 { quota as u64 } else { u64::MAX })
        };
        known.get_or_try_init(async || read().await.ok_or(())).await.ok().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_releases_with_the_fix_for_stale_reads_have_no_flaw() {
        let is_flawed =
            |release: &str| EtcdStatus { release: release.into(), ..Default::default() }.flaw().is_some();
        for release in ["3.3.27", "3.4.16", "3.4.41", "3.5.1", "3.5.9", "3.5.27", "3.6.0-rc.1", "3.6.8"] {
            assert!(is_flawed(release), "{release}");
        }
        for release in ["3.4.42", "3.5.28", "3.5.100", "3.6.9", "3.6.10+k3s1", "3.7.0", "4.0.0"] {
            assert!(!is_flawed(release), "{release}");
        }
    }

    #[test]
    fn a_server_is_in_trouble_from_half_of_its_quota_and_gravely_under_any_alarm() {
        let troubles = |bytes, alarms: &[&str]| {
            let alarms = alarms.iter().map(|&it| it.into()).collect();
            let status = EtcdStatus { bytes, quota_bytes: 100, alarms, ..Default::default() };
            Vec::from_iter(status.troubles().iter().map(|it| it.is_grave))
        };
        assert!(troubles(50, &[]).is_empty());
        assert_eq!(troubles(51, &[]), [false]);
        assert_eq!(troubles(1, &["CORRUPT", "NOSPACE"]), [true, true]);
    }
}
