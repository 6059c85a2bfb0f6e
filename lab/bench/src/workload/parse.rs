//! Every key of a workload file, with its range and its default.

use std::ops::RangeInclusive;
use std::str::FromStr;

use toml::de::DeTable;

use super::section::{Entry, Result, Section, WorkloadError};
use super::{
    Cache, Compute, Disk, Distribution, Effect, Event, Fault, Fleet, Incast, Loss, Reach, Service,
    ServiceKind, Uplinks, Workload, ZipfOver,
};
use crate::plan::REPLICAS;

const MESSAGE_BYTES_MAX: f64 = (1 << 20) as f64;
const WORK_US_MAX: f64 = 1e6;
const SERVICES_MAX: usize = 64;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const PERCENT: RangeInclusive<f64> = 0.0..=100.0;
const FACTOR: RangeInclusive<f64> = 0.0..=1000.0;
const MILLISECONDS: RangeInclusive<f64> = 0.001..=86_400_000.0;

impl FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self> {
        let table = DeTable::parse(text).map_err(|error| {
            let span = error.span().unwrap_or_default();
            let problem = format!("{} `{}`", error.message(), &text[span.clone()]);
            WorkloadError::at_offset(text, span.start, problem.trim_end_matches(" ``").into())
        })?;
        workload(&Section::root(text, table.get_ref()))
    }
}

fn workload(root: &Section) -> Result<Workload> {
    let values = ["name", "about", "seed", "warmup_seconds", "seconds"];
    root.allow_only(&[&values[..], &["fleet", "pages", "service", "event"]].concat())?;
    let fleet = fleet(&root.get("fleet")?.section()?)?;
    let pages = root.get("pages")?.section()?;
    pages.allow_only(&["per_server_per_second"])?;
    let services = services(&root.get("service")?, &fleet)?;
    let events = root.optional("event", |entry| entry.sections())?.unwrap_or_default();
    let events = events.iter().map(|section| event(section, &fleet, &services));
    Ok(Workload {
        portion: super::Portion::WHOLE,
        bundling: super::Bundling::None,
        copies: None,
        name: root.get("name")?.text()?.into(),
        about: root.optional("about", |entry| entry.text())?.unwrap_or_default().into(),
        seed: root.count("seed", 0..=usize::MAX)?.unwrap_or(1) as u64,
        warmup_seconds: root.number("warmup_seconds", 0.0..=3600.0)?.unwrap_or(0.0),
        seconds: root.get("seconds")?.number(0.001..=86_400.0)?,
        pages_per_server_per_second: pages.get("per_server_per_second")?.number(0.001..=1e7)?,
        events: events.collect::<Result<_>>()?,
        fleet,
        services,
    })
}

fn fleet(section: &Section) -> Result<Fleet> {
    let hosts = ["servers", "builders", "cores", "link_gbit", "port_buffer_kb", "mtu"];
    let racks = ["rack_servers", "oversubscription", "uplink_buffer_kb"];
    section.allow_only(&[&hosts[..], &racks].concat())?;
    let servers = section.get("servers")?.count(1..=100_000)?;
    Ok(Fleet {
        servers,
        builders: section.count("builders", 0..=200_000)?.unwrap_or(2 * servers),
        cores: section.get("cores")?.count(1..=1024)?,
        link_gbit: section.number("link_gbit", 0.001..=1000.0)?.unwrap_or(10.0),
        port_buffer_kb: section.count("port_buffer_kb", 2..=1 << 20)?.unwrap_or(512),
        mtu: section.count("mtu", 576..=9216)?.unwrap_or(1500),
        rack_servers: section.count("rack_servers", 1..=(servers / REPLICAS).max(1))?.unwrap_or(1),
        uplinks: uplinks(section)?,
    })
}

fn uplinks(fleet: &Section) -> Result<Option<Uplinks>> {
    let buffer_kb = fleet.count("uplink_buffer_kb", 64..=1 << 24)?;
    if buffer_kb.is_none() && fleet.get("oversubscription").is_err() {
        return Ok(None);
    }
    fleet.get("rack_servers")?;
    let oversubscription = fleet.get("oversubscription")?.number(1.0..=1000.0)?;
    Ok(Some(Uplinks { oversubscription, buffer_kb: buffer_kb.unwrap_or(8192) }))
}

fn services(entry: &Entry, fleet: &Fleet) -> Result<Vec<Service>> {
    let mut services = Vec::<Service>::new();
    let mut guaranteed = 0.0;
    for section in entry.sections()? {
        let service = service(&section)?;
        if service.name.is_empty() || services.iter().any(|other| other.name == service.name) {
            return Err(section.get("name")?.error("must not be empty, or another service's"));
        }
        guaranteed += service.guaranteed_cores;
        if guaranteed > fleet.cores as f64 + 1e-9 {
            let rule = format!("brings the sum to {guaranteed}, of a server's {}", fleet.cores);
            return Err(section.get("guaranteed_cores")?.error(rule));
        }
        services.push(service);
    }
    if services.len() > SERVICES_MAX || services.iter().all(|each| each.calls_per_page == 0.0) {
        let rule = format!("must appear 1 to {SERVICES_MAX} times, with some `calls_per_page`");
        return Err(entry.error(rule));
    }
    Ok(services)
}

fn service(section: &Section) -> Result<Service> {
    let allow = |keys: &[&str]| {
        let shared = ["name", "kind", "calls_per_page", "guaranteed_cores", "work_us"];
        section.allow_only(&[&shared, keys].concat())
    };
    let bytes = |key| section.get(key)?.distribution(MESSAGE_BYTES_MAX);
    let kind = if section.get("kind")?.choice([("cache", true), ("compute", false)])? {
        allow(&["keys_per_server", "zipf", "zipf_over", "write_fraction", "value_bytes"])?;
        let over =
            |entry: Entry| entry.choice([("fleet", ZipfOver::Fleet), ("shard", ZipfOver::Shard)]);
        ServiceKind::Cache(Cache {
            keys_per_server: section.get("keys_per_server")?.count(1..=1_000_000_000)?,
            zipf: section.number("zipf", 0.0..=100.0)?.unwrap_or(0.0),
            zipf_over: section.optional("zipf_over", over)?.unwrap_or(ZipfOver::Fleet),
            write_fraction: section.number("write_fraction", SHARE)?.unwrap_or(0.0),
            value_bytes: bytes("value_bytes")?,
        })
    } else {
        allow(&["request_bytes", "response_bytes"])?;
        ServiceKind::Compute(Compute {
            request_bytes: bytes("request_bytes")?,
            response_bytes: bytes("response_bytes")?,
        })
    };
    let work_us = section.optional("work_us", |entry| entry.distribution(WORK_US_MAX))?;
    Ok(Service {
        name: section.get("name")?.text()?.into(),
        calls_per_page: section.get("calls_per_page")?.number(0.0..=10_000.0)?,
        guaranteed_cores: section.number("guaranteed_cores", 0.0..=1024.0)?.unwrap_or(0.0),
        work_us: work_us.unwrap_or(Distribution::constant(0.0)),
        kind,
    })
}

fn event(section: &Section, fleet: &Fleet, services: &[Service]) -> Result<Event> {
    let kinds: [(_, &[_]); _] = [
        ("surge", &["factor", "service"]),
        ("slow", &["service", "factor", "servers", "racks"]),
        ("hot_key", &["service", "share"]),
        ("incast", &["service", "senders", "within_us", "request_bytes"]),
        ("busy_cores", &["cores", "servers", "racks"]),
        ("loss", &["percent", "reorder_percent", "duplicate_percent", "servers", "racks"]),
        ("kill", &["servers", "racks", "may_overlap", "disk"]),
        ("pause", &["servers", "racks", "may_overlap"]),
        ("partition", &["servers", "racks", "may_overlap"]),
    ];
    let keys = section.get("kind")?.choice(kinds)?;
    section.allow_only(&[&["kind", "at", "for_ms", "every_ms"], keys].concat())?;
    Ok(Event {
        at: section.get("at")?.number(SHARE)?,
        for_ms: section.number("for_ms", MILLISECONDS)?,
        every_ms: section.number("every_ms", MILLISECONDS)?,
        reach: reach(section, fleet)?,
        may_overlap: section.optional("may_overlap", |entry| entry.flag())?.unwrap_or(false),
        effect: effect(section, fleet, services)?,
    })
}

fn reach(event: &Section, fleet: &Fleet) -> Result<Reach> {
    match (event.count("servers", 1..=fleet.servers)?, event.get("racks")) {
        (servers, Err(_)) => Ok(Reach::Servers(servers.unwrap_or(fleet.servers))),
        (Some(_), Ok(racks)) => Err(racks.error("cannot go with `servers`")),
        (None, Ok(racks)) if fleet.rack_servers == 1 => {
            Err(racks.error("needs `rack_servers` of 2 or more under [fleet]"))
        }
        (None, Ok(racks)) => {
            racks.count(1..=fleet.servers.div_ceil(fleet.rack_servers)).map(Reach::Racks)
        }
    }
}

fn effect(section: &Section, fleet: &Fleet, services: &[Service]) -> Result<Effect> {
    let service =
        || section.get("service")?.choice(services.iter().map(|each| &*each.name).zip(0..));
    let is_cache = |index: usize| matches!(services[index].kind, ServiceKind::Cache(_));
    let factor = || section.get("factor")?.number(FACTOR);
    Ok(match section.get("kind")?.text()? {
        "surge" => Effect::Surge {
            service: section.optional("service", |_| service())?,
            factor: factor()?,
        },
        "slow" => Effect::Slow { service: service()?, factor: factor()? },
        "hot_key" if !is_cache(service()?) => {
            return Err(section.get("service")?.error("must name a cache, for a hot key"));
        }
        "hot_key" => {
            Effect::HotKey { service: service()?, share: section.get("share")?.number(SHARE)? }
        }
        "incast" => {
            let service = service()?;
            let request_bytes =
                section.optional("request_bytes", |entry| match is_cache(service) {
                    true => {
                        Err(entry.error("needs a compute service: a cache read sends only a key"))
                    }
                    false => entry.distribution(MESSAGE_BYTES_MAX),
                })?;
            let senders = section.get("senders")?.count(1..=50_000)?;
            let within_us = section.get("within_us")?.number(0.0..=1e6)?;
            Effect::Incast(Incast { service, senders, within_us, request_bytes })
        }
        "busy_cores" => Effect::BusyCores { cores: section.get("cores")?.count(1..=fleet.cores)? },
        "loss" => Effect::Loss(Loss {
            percent: section.get("percent")?.number(PERCENT)?,
            reorder_percent: section.number("reorder_percent", PERCENT)?.unwrap_or(0.0),
            duplicate_percent: section.number("duplicate_percent", PERCENT)?.unwrap_or(0.0),
        }),
        "kill" => {
            let disks = [("kept", Disk::Kept), ("old", Disk::Old), ("empty", Disk::Empty)];
            let disk = section.optional("disk", |entry| entry.choice(disks))?;
            Effect::Fault(Fault::Kill(disk.unwrap_or(Disk::Kept)))
        }
        "pause" => Effect::Fault(Fault::Pause),
        "partition" => Effect::Fault(Fault::Partition),
        kind => unreachable!("`event` has checked the kind {kind}"),
    })
}
