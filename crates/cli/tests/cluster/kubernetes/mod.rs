//! The commands of the manifests in deploy/kubernetes, run in namespaces in place of pods.

mod clients;
mod manifests;
mod pods;
mod site;

use k8s_openapi::api::apps::v1::{StatefulSet, StatefulSetSpec};
use oncue_testing::{Need, require};

use self::clients::{Client, GATEWAY_NAME, Load, echoes};
use self::pods::Pod;
use self::site::{Files, Site, issue, server_host};
use crate::support::printed;

const JOB: &str = "oncue-bootstrap";
const GATEWAY_TLS: &str = "oncue-gateway-tls";
const SECRET_FLAG: &str = "--secret-file=/etc/oncue/secret/secret";
const AWAITS_NAME: &str = "waiting until the name";

fn server_set() -> StatefulSetSpec {
    manifests::all::<StatefulSet>().remove("oncue").unwrap().spec.unwrap()
}

fn server_names() -> Vec<String> {
    (0..server_set().replicas.unwrap()).map(|number| format!("oncue-{number}")).collect()
}

fn new_site() -> Option<(Site, Files)> {
    let needs = [Need::Dns, Need::Etcd, Need::OtherUsers, Need::Grpcio];
    let (site, tls) = (needs.into_iter().all(require).then(Site::new)?, issue(GATEWAY_NAME));
    site.supply_secret_and_map(&server_names());
    site.supply(GATEWAY_TLS, tls.clone());
    Some((site, tls))
}

fn start<'a>(site: &'a Site, workload: &str) -> Pod<'a> {
    Pod::start(site, workload, workload)
}

fn start_servers<'a>(site: &'a Site, names: &[String]) -> Vec<Pod<'a>> {
    publish_late(site, names.iter().map(|name| Pod::start(site, "oncue", name)).collect())
}

/// DNS learns of each only once it has looked for its name in vain.
fn publish_late<'a>(site: &Site, mut pods: Vec<Pod<'a>>) -> Vec<Pod<'a>> {
    for pod in &mut pods {
        pod.wait_for_log(AWAITS_NAME);
        assert!(pod.is_live() && !pod.is_ready());
        site.publish(pod);
    }
    pods
}

fn wait_until_ready<'a, 'site: 'a>(pods: impl IntoIterator<Item = &'a mut Pod<'site>>) {
    pods.into_iter().for_each(|pod| pod.wait_until("is ready", |it| it.is_ready() && it.is_live()));
}

#[track_caller]
fn expect_end(mut job: Pod, succeeds: bool, words: &str) {
    assert_eq!((job.finish(), job.log().contains(words)), (succeeds, true), "{words}");
}

#[test]
fn the_manifests_found_a_cluster_that_rolls_to_new_addresses_under_load() {
    let Some((site, tls)) = new_site() else { return };
    let (job, mut gateway) = (start(&site, JOB), start(&site, "oncue-gateway"));
    let mut servers = start_servers(&site, &server_names());
    expect_end(job, true, "founded 30 of 30 shards");
    wait_until_ready(servers.iter_mut().chain([&mut gateway]));
    let load = Load::start(Client::connect(site.own(), &gateway, &tls, &tls));
    servers.iter().chain([&gateway]).for_each(Pod::hang_up);

    for name in server_names().into_iter().rev() {
        servers.pop().unwrap().delete();
        load.wait_for_a_round();
        servers.splice(..0, start_servers(&site, &[name]));
        wait_until_ready(&mut servers[..1]);
    }
    // A fourth pod ends until the map has it.
    let mut early = Pod::start(&site, "oncue", "oncue-3");
    assert!(!early.finish() && early.log().contains("oncue cluster add"));
    site.publish(&early);
    let (host, flags) =
        (server_host("oncue-3"), format!("--map=/etc/oncue/map/map.toml {SECRET_FLAG}"));
    servers[0].exec(&format!("oncue cluster add oncue-3={host}:7400 --no-wait {flags}"));
    servers.extend(start_servers(&site, &["oncue-3".into()]));
    servers[0].exec(&format!("oncue cluster add oncue-3={host}:7400 {flags}"));
    wait_until_ready(&mut servers);

    // Its map is the one that was made before any pod existed.
    let mut successor = start(&site, "oncue-gateway");
    wait_until_ready([&mut successor]);
    load.move_to(Client::connect(site.own(), &successor, &tls, &tls));
    gateway.delete();
    expect_end(start(&site, JOB), true, "founded 0 of 30 shards");
    load.finish();
}

#[test]
fn the_job_founds_no_second_cluster_whichever_volumes_are_lost() {
    let Some((site, tls)) = new_site() else { return };
    let empty = |claim: &str| std::fs::remove_dir_all(site.path("claims").join(claim)).unwrap();
    let mut waiting = Pod::start(&site, "oncue", "oncue-0");
    waiting.wait_for_log(AWAITS_NAME);
    waiting.terminate();
    let mut servers = start_servers(&site, &server_names());
    expect_end(start(&site, JOB), true, "founded 30 of 30 shards");
    let mut gateway = start(&site, "oncue-gateway");
    wait_until_ready(servers.iter_mut().chain([&mut gateway]));
    let load = Load::start(Client::connect(site.own(), &gateway, &tls, &tls));

    // Every pod is lost at once, and so is the job's volume. Each gets another's address.
    let mut places = Vec::from_iter(servers.into_iter().map(|it| it.node));
    places.rotate_left(1);
    empty(JOB);
    let pods = places.into_iter().zip(server_names());
    let pods = pods.map(|(node, name)| Pod::start_on(node, &site, "oncue", &name));
    let mut servers = publish_late(&site, pods.collect());
    expect_end(start(&site, JOB), true, "founded 0 of 30 shards");
    wait_until_ready(&mut servers);
    load.wait_for_a_round();

    // Only the servers' volumes are left. The manual says how to give etcd the map again.
    drop(servers);
    empty(JOB);
    site.start_empty_etcd();
    let mut servers = start_servers(&site, &server_names());
    servers.iter_mut().for_each(|it| it.wait_until("has loaded its disk", Pod::has_metrics));
    expect_end(start(&site, JOB), false, "a server has read version");
    assert_eq!(printed(site.etcdctl("get /oncue/map")), "");
    servers[0].exec(&format!(
        "cp /var/lib/oncue/data/last.toml /run/oncue/map.toml && \
         oncue cluster use-etcd --map=/run/oncue/map.toml {SECRET_FLAG}"
    ));
    wait_until_ready(&mut servers);
    expect_end(start(&site, JOB), true, "founded 0 of 30 shards");
    load.finish();

    drop((servers, gateway));
    server_names().iter().for_each(|name| empty(&format!("data-{name}")));
    let servers = start_servers(&site, &server_names());
    expect_end(start(&site, JOB), false, "were founded before");

    drop(servers);
    server_names().iter().for_each(|name| empty(&format!("data-{name}")));
    site.start_empty_etcd();
    let _servers = start_servers(&site, &server_names());
    expect_end(start(&site, JOB), false, "etcd has no map");
    assert_eq!(printed(site.etcdctl("get /oncue/map")), "");
}

#[test]
fn gateways_follow_their_secret_and_a_service_follows_its_pods() {
    let Some((site, old)) = new_site() else { return };
    let [mut notes, mut grpc, mut memcached] =
        ["notes", "oncue-grpc-gateway", "oncue-gateway"].map(|it| start(&site, it));
    wait_until_ready([&mut notes, &mut grpc]);
    memcached.wait_until("listens", Pod::is_live);
    [&notes, &grpc, &memcached].into_iter().for_each(Pod::hang_up);
    let answers = |gateway: &Pod, trusted: &Files, shown: &Files| {
        Client::connect(site.own(), gateway, trusted, shown).ask("mn").is_ok_and(|it| it == "MN")
    };
    let mut earlier = Client::connect(site.own(), &memcached, &old, &old);
    assert_eq!(earlier.ask("mn").unwrap(), "MN");

    let (new, mut mismatched) = (issue(GATEWAY_NAME), old.clone());
    mismatched.insert("tls.crt", new["tls.crt"].clone());
    site.supply(GATEWAY_TLS, mismatched);
    for gateway in [&mut memcached, &mut grpc] {
        gateway.wait_for_log("keeping the former TLS files");
    }
    assert!(answers(&memcached, &old, &old));
    grpc.wait_until("echoes", |it| echoes(site.own(), it, &old));

    site.supply(GATEWAY_TLS, new.clone());
    memcached.wait_until("has the new files", |it| answers(it, &new, &new));
    assert!(!answers(&memcached, &new, &old), "the former authority is still trusted");
    assert_eq!(earlier.ask("mn").unwrap(), "MN");

    let mut successor = start(&site, "notes");
    wait_until_ready([&mut successor]);
    notes.delete();
    grpc.wait_until("echoes", |it| echoes(site.own(), it, &new));
    grpc.delete();
}

#[test]
#[ignore = "known bug, at times: commands-in-a-pod-need-etcd"]
fn a_command_in_a_pod_reaches_the_servers_while_etcd_is_down() {
    let Some((site, _)) = new_site() else { return };
    let (job, mut servers) = (start(&site, JOB), start_servers(&site, &server_names()));
    expect_end(job, true, "founded 30 of 30 shards");
    wait_until_ready(&mut servers);
    let status = format!("oncue shard status --map=/etc/oncue/map/map.toml {SECRET_FLAG}");
    servers[0].exec(&status);
    site.stop_etcd();
    servers[0].exec(&format!("{status} # without etcd"));
}
