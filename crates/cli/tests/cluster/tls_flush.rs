//! A `noreply` flush that waits inside the TLS library, where no socket shows it.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::time::Duration;

use oncue_rig::Launch;
use oncue_testing::{Need, PYTHON, require};

use crate::support::{Cluster, Memcached, ONCUE};

#[test]
fn a_flush_that_waits_behind_reads_over_tls_erases_no_later_value() {
    if !require(Need::Pymemcache) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let (path, own) = (
        folder.path().join("pem"),
        rcgen::generate_simple_self_signed(["gateway".into()]).unwrap(),
    );
    let pem = own.cert.pem() + &own.signing_key.serialize_pem();
    oncue_files::replace_private(&path, |file| file.write_all(pem.as_bytes())).unwrap();
    let (path, address) =
        (path.display(), SocketAddr::new(cluster.nodes.servers[0].udp.ip(), 11300));
    let flags = format!(
        "gateway --timeout-ms 5000 --listen {address} --tls-certificate-file {path} \
         --tls-private-key-file {path} --map {}",
        cluster.map
    );
    let gateway = Launch::new(ONCUE).args(flags.split(' ')).spawn().unwrap();
    Memcached::connect(address);
    let mut other = cluster.connect(0);
    for _ in 0..4 {
        let place = [path.to_string(), address.ip().to_string(), address.port().to_string()];
        let launch = Launch::new(PYTHON).args(["-c", include_str!("tls_flusher.py")]).args(place);
        let mut flusher = launch.piped().spawn().unwrap();
        let mut orders = flusher.take_stdin().unwrap();
        let mut steps = BufReader::new(flusher.take_stdout().unwrap()).lines();
        steps.next();
        let mut send_next = || assert!(writeln!(orders).is_ok() && steps.next().is_some());
        gateway.pause();
        send_next();
        std::thread::sleep(Duration::from_secs(1));
        other.expect("set k 0 0 1\r\nv\r\n", "STORED\r\n");
        std::thread::sleep(Duration::from_millis(100));
        send_next();
        gateway.resume();
        assert!(flusher.wait().success());
        // A write sees the flush at once, if that has run.
        other.expect("touch k 0\r\n", "TOUCHED\r\n");
    }
}
