//! A server's figures, in Prometheus's text format.

use oncue::Stats;
use oncue_cache::ReplicaStatus;
use prometheus::{Counter, CounterVec, Gauge, GaugeVec, Opts, Registry, Result, TextEncoder};

/// The host keeps its own totals, so the registry lasts for one scrape.
pub(super) fn render(stats: &Stats, replicas: &[ReplicaStatus]) -> Result<String> {
    let registry = Registry::new_custom(Some("oncue".into()), None)?;
    add_host(&registry, stats)?;
    add_replicas(&registry, replicas)?;
    TextEncoder::new().encode_to_string(&registry.gather())
}

fn seconds(nanoseconds: u64) -> f64 {
    nanoseconds as f64 / 1e9
}

fn add_host(registry: &Registry, stats: &Stats) -> Result<()> {
    let counters = [
        ("calls_answered_total", "Calls that this host answered.", stats.calls_answered as f64),
        ("sends_total", "Sends, single or segmented.", stats.sends as f64),
        ("core_moves_total", "Moves of a core between services.", stats.core_moves as f64),
        (
            "refused_after_admission_total",
            "Calls refused for having waited too long.",
            stats.refused_after_admission as f64,
        ),
        ("socket_drops_total", "Datagrams that found a socket full.", stats.socket_drops as f64),
        (
            "stalled_seconds_total",
            "Time in which a polling core did not run.",
            seconds(stats.stalled_ns),
        ),
    ];
    for (name, help, value) in counters {
        let counter = Counter::new(name, help)?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }

    let gauges = [
        ("cores", "Threads that carry calls.", stats.cores as f64),
        (
            "core_wait_max_seconds",
            "The longest wait for a core so far.",
            seconds(stats.core_wait_max_ns),
        ),
    ];
    for (name, help, value) in gauges {
        let gauge = Gauge::new(name, help)?;
        gauge.set(value);
        registry.register(Box::new(gauge))?;
    }

    let cpu =
        CounterVec::new(Opts::new("cpu_seconds_total", "The cores' time, by use."), &["use"])?;
    let uses = [
        ("handlers", stats.handlers_ns),
        ("transport", stats.transport_ns),
        ("polling", stats.polling_ns),
    ];
    for (name, nanoseconds) in uses {
        cpu.with_label_values(&[name]).inc_by(seconds(nanoseconds));
    }
    registry.register(Box::new(cpu))
}

fn add_replicas(registry: &Registry, replicas: &[ReplicaStatus]) -> Result<()> {
    let add = |name: &str, help: &str, value: fn(&ReplicaStatus) -> f64| {
        let gauges = GaugeVec::new(Opts::new(name, help), &["cache", "shard"])?;
        for replica in replicas {
            let labels = [replica.cache.to_string(), replica.shard.to_string()];
            gauges.with_label_values(&labels).set(value(replica));
        }
        registry.register(Box::new(gauges))
    };
    add("replica_ready", "1 once it has caught up.", |replica| replica.ready.into())?;
    add("replica_leads", "1 while it leads its shard.", |replica| replica.leads.into())?;
    add("replica_applied_index", "The last log entry applied.", |replica| replica.applied as f64)?;
    add("replica_keys", "Keys held.", |replica| replica.keys as f64)?;
    add("replica_memory_bytes", "Memory that its keys take.", |replica| replica.memory_bytes as f64)
}
