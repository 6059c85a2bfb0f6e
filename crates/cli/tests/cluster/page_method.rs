//! The page method's reads of the store, through the command.

use std::net::SocketAddr;

use oncue_grpc_gateway::PAGE_PATH;
use oncue_grpc_gateway::messages::{Busy, Outcome, Outcomes, Page, Read};
use oncue_rig::{Launch, Process};
use oncue_testing::{free_address, wait_until};
use tokio::runtime::Runtime;
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Code, Request, Status, Streaming};

use crate::support::{Cluster, ONCUE, http, kill, oncue, printed};

pub(crate) fn start_gateway(cluster: &Cluster, flags: &str) -> (Process, SocketAddr) {
    let (address, map) = (free_address(), &cluster.map);
    let secret = std::path::Path::new(map).with_file_name("secret");
    let words = format!("grpc-gateway --log-level=error --listen {address} --pages --map {map}");
    let launch = Launch::new(ONCUE)
        .args(words.split(' ').chain(flags.split_whitespace()))
        .args(["--secret-file"]);
    (launch.args([secret]).spawn().unwrap(), address)
}

pub(crate) fn connect(address: SocketAddr) -> Channel {
    Channel::from_shared(format!("http://{address}")).unwrap().connect_lazy()
}

async fn open(channel: Channel, page: Page) -> Result<Streaming<Outcomes>, Status> {
    let (mut client, codec) = (Grpc::new(channel), tonic_prost::ProstCodec::default());
    client.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let sent = client.server_streaming(Request::new(page), PAGE_PATH.parse().unwrap(), codec);
    Ok(sent.await?.into_inner())
}

/// The outcomes of its calls and of its reads. Each comes once, unless the stream fails.
pub(crate) async fn send(channel: Channel, page: Page) -> [Vec<Option<Outcome>>; 2] {
    let mut seen = [page.calls.len(), page.reads.len()].map(|count| vec![None; count]);
    let exchange = async {
        let mut stream = open(channel, page).await.ok()?;
        while let Some(Outcomes { calls, reads }) = stream.message().await.ok()? {
            for (seen, outcomes) in seen.iter_mut().zip([calls, reads]) {
                let mut note = |it: Outcome| seen[it.index as usize].replace(it.clone());
                assert!(outcomes.into_iter().all(|it| note(it).is_none()), "one came twice");
            }
        }
        Some(())
    };
    let has_ended_well = exchange.await.is_some();
    assert!(!has_ended_well || seen.iter().flatten().all(Option::is_some), "one never came");
    seen
}

/// A proxy that denies some methods by their paths would not see those of a page.
#[test]
fn a_gateway_takes_no_page_unless_it_is_told_to() {
    let (folder, address) = (tempfile::tempdir().unwrap(), free_address());
    let secret = folder.path().join("secret").display().to_string();
    printed(oncue(&["secret", "new", &secret]));
    let host = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let words =
        format!("grpc-gateway --listen {address} --service a={}", host.local_addr().unwrap());
    let launch = Launch::new(ONCUE).args(words.split(' ')).args(["--secret-file", &secret]);
    let _gateway = launch.spawn().unwrap();
    wait_until("it listens", || std::net::TcpStream::connect(address).is_ok());
    let refusal =
        Runtime::new().unwrap().block_on(async { open(connect(address), Page::default()).await });
    assert!(refusal.unwrap_err().message().contains("--pages"));
}

#[test]
fn a_gateway_is_not_ready_without_the_store_unless_it_has_services_to_forward() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    let host = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let [reading, forwarding] = [(); 2].map(|()| free_address());
    let service = format!("--service a={}", host.local_addr().unwrap());
    let _gateways = [format!("--http {reading}"), format!("--http {forwarding} {service}")]
        .map(|flags| start_gateway(&cluster, &flags));
    let is_ready = |address| http(address, "/ready").starts_with("HTTP/1.0 200");
    wait_until("both are ready", || is_ready(reading) && is_ready(forwarding));
    kill(cluster.nodes.servers[0].pid);
    wait_until("it says why", || http(reading, "/ready").contains("no shard answers"));
    assert!(!is_ready(reading) && is_ready(forwarding));
}

#[test]
fn a_page_tells_hits_misses_and_failures_apart_and_reads_only_the_listed_caches() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "2"]);
    printed(cluster.run("cache add private --shards 1"));
    cluster.connect(0).expect("set a 7 0 2\r\nhi\r\nset e 0 0 0\r\n\r\n", "STORED\r\nSTORED\r\n");
    let (metrics, runtime) = (free_address(), Runtime::new().unwrap());
    let (_gateway, address) = start_gateway(&cluster, &format!("--http {metrics}"));
    wait_until("it listens", || std::net::TcpStream::connect(address).is_ok());
    let read = |keys: &[(&str, &str)], linearizable, timeout_us| {
        let read = |&(cache, key): &(&str, &str)| Read {
            cache: cache.into(),
            key: key.to_string().into(),
            linearizable,
        };
        let page = Page { reads: keys.iter().map(read).collect(), timeout_us, ..Page::default() };
        let [_, reads] = runtime.block_on(async { send(connect(address), page).await });
        Vec::from_iter(reads.into_iter().map(Option::unwrap))
    };
    let code = |it: &Outcome| Code::from_i32(it.code as i32);
    let keys =
        [("", "a"), ("default", "e"), ("", "none"), ("private", "a"), ("", &"k".repeat(251))];
    // The first sees the other client's writes, and the second is owed what the first saw.
    for linearizable in [true, false] {
        let reads = read(&keys, linearizable, 30_000_000);
        let codes =
            [Code::Ok, Code::Ok, Code::NotFound, Code::Unimplemented, Code::InvalidArgument];
        assert_eq!(Vec::from_iter(reads.iter().map(code)), codes, "{reads:?}");
        assert_eq!((&reads[0].value[..], reads[0].flags), (&b"hi"[..], 7));
    }
    cluster.nodes.servers.iter().for_each(|server| kill(server.pid));
    for linearizable in [true, false] {
        for outcome in read(&keys[..3], linearizable, 300_000) {
            let expected = match outcome.busy() {
                Busy::None => Code::DeadlineExceeded,
                _ => Code::Unavailable,
            };
            assert_eq!(code(&outcome), expected, "{outcome:?}");
        }
    }
    let page = http(metrics, "/metrics");
    let sum = |words: &str| -> u32 {
        let lines =
            page.lines().filter(|it| it.starts_with("oncue_gateway_") && it.contains(words));
        lines.map(|it| it.rsplit(' ').next().unwrap().parse::<u32>().unwrap()).sum()
    };
    let words = ["\"hit\"", "\"miss\"", "\"whole\"", "\"holed\"", "page_holes"];
    assert_eq!(words.map(sum), [4, 2, 2, 2, 6], "{page}");
}
