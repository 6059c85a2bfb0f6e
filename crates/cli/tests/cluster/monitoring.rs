//! The shipped alerts and dashboard, against a real Prometheus.

use std::net::SocketAddr;
use std::process::Command;

use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::{Need, free_address, require, wait_until};
use serde_json::{Value, json};

use crate::support::{Cluster, Memcached, ONCUE, printed};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn shipped(file: &str) -> String {
    std::fs::read_to_string(format!("{DEPLOY}/{file}")).unwrap()
}

struct Prometheus {
    address: SocketAddr,
    _process: Process,
    _folder: Scratch,
}

impl Prometheus {
    fn scraping(targets: &[SocketAddr]) -> Self {
        let (folder, address) = (Scratch::new().unwrap(), free_address());
        let job = json!({ "job_name": "oncue", "static_configs": [{ "targets": targets }] });
        let config = json!({ "global": { "scrape_interval": "1s" }, "scrape_configs": [job] });
        let [file, data] = ["config.yml", "data"].map(|it| folder.path().join(it));
        std::fs::write(&file, config.to_string()).unwrap();
        let launch = Launch::new("prometheus").args([
            format!("--config.file={}", file.display()),
            format!("--storage.tsdb.path={}", data.display()),
            format!("--web.listen-address={address}"),
        ]);
        Self { address, _process: launch.spawn().unwrap(), _folder: folder }
    }

    /// Whether `query` is sound, and gives some series.
    fn finds(&self, query: &str) -> bool {
        let mut ask = Command::new("promtool");
        ask.args(["query", "instant", &format!("http://{}", self.address), query]);
        String::from_utf8_lossy(&ask.output().unwrap().stdout).contains("=>")
    }
}

#[test]
fn every_panel_and_alert_finds_its_series_in_a_running_cluster() {
    if !require(Need::Promtool) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let [memcached, memcached_http, grpc_http] = [(); 3].map(|()| free_address());
    let start = |words: String| Launch::new(ONCUE).args(words.split(' ')).spawn().unwrap();
    let (map, secret) = (&cluster.map, folder.path().join("secret"));
    let _gateways = [
        format!(
            "gateway --map {map} --timeout-ms 5000 --listen {memcached} --http {memcached_http}"
        ),
        format!(
            "grpc-gateway --secret-file {} --service a={} --listen 127.0.0.1:0 --http {grpc_http}",
            secret.display(),
            cluster.nodes.servers[0].udp
        ),
    ]
    .map(start);
    Memcached::connect(memcached).expect("set k 0 0 1\r\n1\r\n", "STORED\r\n");
    let servers = cluster.nodes.servers.iter().map(|server| server.http);
    let prometheus =
        Prometheus::scraping(&Vec::from_iter(servers.chain([memcached_http, grpc_http])));

    let dashboard: Value = serde_json::from_str(&shipped("dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.filter_map(|panel| panel["targets"].as_array()).flatten();
    let queries = Vec::from_iter(targets.map(|target| target["expr"].as_str().unwrap()));
    assert!(queries.len() > 20);
    for query in queries {
        let query = query.replace("$job", "oncue").replace("$__rate_interval", "5m");
        wait_until(&format!("{query} has a result"), || prometheus.finds(&query));
    }
    let alerts = shipped("alerts.yml");
    let words = alerts.split(|it: char| !it.is_ascii_lowercase() && it != '_');
    for series in words.filter(|word| word.starts_with("oncue_")) {
        assert!(prometheus.finds(series), "an alert uses {series}, which is not served");
    }
    assert!(prometheus.finds(r#"sum(oncue_map_source_up{source="file"}) == 3"#));
    std::fs::write(map, "damaged").unwrap();
    wait_until("no server can read the map", || prometheus.finds("sum(oncue_map_source_up) == 0"));
}

#[test]
fn alerts_fire_for_the_right_cluster_and_name_a_section_of_the_manual() {
    let manual = include_str!("../../../../docs/operating.md");
    for rest in shipped("alerts.yml").split("{ see: ").skip(1) {
        let section = rest.split_once(" }").unwrap().0.trim_matches('"');
        assert!(manual.contains(&format!("# {section}\n")), "the manual lacks {section}");
    }
    if require(Need::Promtool) {
        let cases = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/alerts.yml");
        printed(Command::new("promtool").args(["test", "rules", cases]).output().unwrap());
    }
}

/// Service discovery drops the target of a deleted pod, so its series end and `up` is never 0.
#[test]
#[ignore = "known bug: no-alert-for-a-pod-that-is-gone"]
fn an_alert_fires_for_a_server_whose_target_is_gone() {
    if !require(Need::Promtool) {
        return;
    }
    let series = (0..3).flat_map(|number| {
        let target = format!(r#"job="oncue",instance="10.0.0.{number}:7480""#);
        let replica = format!(r#"{target},cache="default",shard="0""#);
        let all = [
            (format!("up{{{target}}}"), 1),
            (format!(r#"oncue_store_info{{{target},store="a"}}"#), 1),
            (format!("oncue_replica_leads{{{replica}}}"), u8::from(number == 0)),
            (format!("oncue_replica_ready{{{replica}}}"), 1),
            (format!("oncue_replica_problem{{{replica}}}"), 0),
        ];
        let minutes = if number == 2 { "10 stale" } else { "41" };
        all.map(|(name, value)| json!({ "series": name, "values": format!("{value}x{minutes}") }))
    });
    let fires = json!({
        "expr": r#"count(ALERTS{alertstate="firing"}) > bool 0"#,
        "eval_time": "25m",
        "exp_samples": [{ "labels": "{}", "value": 1 }],
    });
    let series = Vec::from_iter(series);
    let test = json!({ "interval": "1m", "input_series": series, "promql_expr_test": [fires] });
    let cases = json!({ "rule_files": [format!("{DEPLOY}/alerts.yml")], "tests": [test] });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, cases.to_string()).unwrap();
    printed(Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap());
}
