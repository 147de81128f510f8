//! How long the threads that serve clients have run, and waited for a core.
//!
//! A request that waits in a socket for its thread is in no other metric, since its timing begins when it is read.

use std::{fmt, fs, path::Path, time::Duration};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::MetricType,
};

/// Read from the kernel at each scrape, so it costs an answer nothing. Without Linux's `/proc` it stays at zero.
#[derive(Clone, Debug)]
pub struct CoreTime {
    pub thread_name: &'static str,
}

impl CoreTime {
    fn of(&self, thread: &Path) -> Option<[Duration; 2]> {
        fs::read_to_string(thread.join("comm")).ok().filter(|name| name.trim_end() == self.thread_name)?;
        cluster::core_time(&fs::read_to_string(thread.join("schedstat")).ok()?)
    }
}

impl EncodeMetric for CoreTime {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let times = Vec::from_iter(threads.filter_map(|thread| self.of(&thread.path())));
        for (at, state) in ["running", "waiting_for_a_core"].into_iter().enumerate() {
            let seconds = times.iter().map(|it| it[at]).sum::<Duration>().as_secs_f64();
            encoder
                .encode_family(&[("state", state)])?
                .encode_counter::<NoLabelSet, _, f64>(&seconds, None)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Counter
    }
}
