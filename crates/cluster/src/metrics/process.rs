//! The process's use of its machine, under the names that Prometheus's own clients use.

use std::{fmt, fs, time::SystemTime};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use rustix::{
    process::{Resource, getrlimit},
    time::{ClockId, clock_gettime},
};

use super::Reading;

pub fn register(registry: &mut Registry) {
    let started = ConstGauge::new(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
    registry.register("process_start_time_seconds", "When the process started, in Unix time", started);
    registry.register("process_cpu_seconds", "Processor time used", ProcessorTime);

    let mut gauge = |name, help, read: fn() -> Option<f64>| {
        registry.register(name, help, Reading::new(move || read().unwrap_or(f64::NAN)));
    };
    gauge("process_resident_memory_bytes", "Memory in use, with mapped files", || memory_bytes("VmRSS:"));
    gauge("process_anonymous_memory_bytes", "Memory in use that no file backs", || memory_bytes("RssAnon:"));
    gauge("process_open_fds", "Open files and sockets", || {
        Some(fs::read_dir("/proc/self/fd").ok()?.count() as f64)
    });
    gauge("process_max_fds", "The limit on open files and sockets", || {
        Some(getrlimit(Resource::Nofile).current? as f64)
    });
}

fn memory_bytes(field: &str) -> Option<f64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? * 1024.0)
}

#[derive(Debug)]
struct ProcessorTime;

impl EncodeMetric for ProcessorTime {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        let used = clock_gettime(ClockId::ProcessCPUTime);
        ConstCounter::new(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9).encode(encoder)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Counter
    }
}
