//! When a text `get` that fails has the end of its connection in place of its error.

use super::*;

const TIMED_OUT: &str = "SERVER_ERROR timeout\r\n";

/// All that comes back to a client which sends `requests` at once, and then ends its own half.
async fn replies_to(rig: &Rig, requests: &str) -> String {
    let (mut client, mut replies) = (rig.connect().await.0, String::new());
    send(&mut client, requests.replace("BAD", FAILING_KEY)).await;
    client.shutdown().await.unwrap();
    client.read_to_string(&mut replies).await.unwrap();
    replies
}

/// It takes any whole line for a miss.
#[tokio::test]
async fn a_failed_text_read_has_no_reply_that_libmemcached_takes_for_a_miss() {
    for (requests, expected) in [
        ("get BAD\r\n", ""),
        ("gets BAD\r\n", ""),
        ("get absent BAD\r\n", ""),
        ("get absent\r\nget BAD\r\n", "END\r\n"),
        ("get BAD\r\nget BAD\r\n", TIMED_OUT),
    ] {
        let rig = Rig::new(None);
        assert_eq!(replies_to(&rig, requests).await, expected, "{requests}");
        assert_eq!(rig.shared.stats.failures() as usize, requests.matches("BAD").count());
    }
}

#[tokio::test]
async fn a_failed_get_has_its_error_if_anything_is_pipelined_behind_it() {
    // The gateway reads no further than this line before the line has failed.
    let whole_read = format!("get {FAILING_KEY:122}\r\n");
    for get in ["get BAD\r\n", &whole_read] {
        for (behind, expected) in [("mn\r\n", "MN\r\n"), ("m", ""), ("set k 0 0 1\r\n", "")] {
            let replies = replies_to(&Rig::new(None), &format!("{get}{behind}")).await;
            assert_eq!(replies, format!("{TIMED_OUT}{expected}"));
        }
    }
}

#[tokio::test]
async fn other_requests_and_a_clients_mistakes_keep_their_errors() {
    for request in ["mg BAD v\r\n", "gat 1 BAD\r\n", "delete BAD\r\n"] {
        assert_eq!(replies_to(&Rig::new(None), request).await, TIMED_OUT);
    }
    let replies = replies_to(&Rig::new(None), &format!("get {}\r\n", "k".repeat(251))).await;
    assert_eq!(replies, "CLIENT_ERROR bad command line format\r\n");
}

#[tokio::test]
async fn a_volatile_cache_and_a_gateway_for_proxies_give_the_error() {
    for (is_volatile, failed_reads) in [(true, FailedReads::Close), (false, FailedReads::Reply)] {
        let rig = Rig::with(|shared| Shared { is_volatile, failed_reads, ..shared });
        assert_eq!(replies_to(&rig, "get BAD\r\n").await, TIMED_OUT);
    }
}

#[tokio::test]
async fn a_get_that_the_gateway_has_no_room_or_time_for_is_no_miss_either() {
    let pool = |bytes| Limits { buffer_bytes: bytes, ..Limits::default() };
    for (limits, get, error) in [
        (pool(0), format!("get{}\r\n", " k".repeat(1000)), "out of memory writing"),
        (pool(0), format!("gets k{}\r\n", " ".repeat(40_000)), "out of memory reading"),
        (pool(1 << 30), format!("get{}\r\n", " k".repeat(10_001)), "too many keys"),
    ] {
        let rig = |failed_reads| {
            Rig::with(|_| Shared { failed_reads, ..Shared::new(limits, Recorder::default()) })
        };
        assert!(replies_to(&rig(FailedReads::Reply), &get).await.contains(error));
        assert_eq!(replies_to(&rig(FailedReads::Close), &get).await, "");
    }
}

/// After a reset, pymemcache's `HashClient` gives a miss for its next key. After a whole close, the
/// next `noreply` write would be lost with no error.
#[tokio::test]
async fn a_client_that_is_slow_to_find_the_end_meets_no_reset_and_loses_no_write() {
    let rig = Rig::new(None);
    let (mut client, served) = rig.connect().await;
    send(&mut client, format!("get {FAILING_KEY}\r\n")).await;
    sleep(4 * parting::QUIET_TIME).await;
    send(&mut client, set(1, 0)).await;
    rig.await_writes(1).await;
    assert!(client.take_error().unwrap().is_none());
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    drop(client);
    served.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stop_or_a_dropped_write_closes_a_connection_that_its_client_has_left_open() {
    for is_stop in [true, false] {
        let rig = Rig::new(None);
        let (mut client, served) = rig.connect_in_memory();
        send(&mut client, format!("get {FAILING_KEY}\r\n")).await;
        sleep(2 * RETRY_TIME).await;
        assert!(!served.is_finished());
        if is_stop {
            rig.shared.stopping_since.get_or_init(clock::now);
        }
        let key = if is_stop { key(1) } else { FAILING_KEY.into() };
        send(&mut client, format!("delete {key} noreply\r\n")).await;
        timeout(500 * MS, served).await.expect("it stays open").unwrap().unwrap();
        assert_eq!(rig.shared.cut_short.load(Relaxed), 0);
    }
}

#[tokio::test]
async fn over_tls_the_end_is_a_clean_one_and_input_that_the_session_holds_counts() {
    for (behind, expected) in [("", ""), ("quit\r\n", TIMED_OUT)] {
        let (_rig, mut client, _) = Rig::with_tls_client().await;
        let requests = format!("get {FAILING_KEY:122}\r\n{behind}");
        client.write_all(requests.as_bytes()).await.unwrap();
        let mut replies = String::new();
        client.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies, expected);
    }
}

#[tokio::test]
async fn of_the_requests_that_cross_the_end_only_noreply_writes_run() {
    let rig = Rig::new(None);
    let (mut client, served) = rig.connect().await;
    send(&mut client, format!("get {FAILING_KEY}\r\n")).await;
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    send(&mut client, format!("delete {}\r\n{}", key(1), set(1, 0))).await;
    drop(client);
    served.await.unwrap().unwrap();
    let started = rig.store.started.lock();
    assert_eq!(Vec::from_iter(started.iter().map(|it| it.0.value_bytes())), [1]);
}
