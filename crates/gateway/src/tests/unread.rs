//! What the store is told of a write that has lain unread behind a full backlog.

use super::*;

/// For how long the store is told that the last write lay unread, if it came behind `ahead`
/// and waited for 4 s.
async fn unread_time(ahead: &str) -> Duration {
    let rig = Rig::new(None);
    let (mut client, served, others) = rig.without_room(rig.connect_in_memory()).await;
    let requests = set(0, 0).repeat(20) + ahead + &set(1, 0) + "quit\r\n";
    let client = tokio::spawn(async move {
        send(&mut client, requests).await;
        client
    });
    sleep(4_000 * MS).await;
    drop(others);
    served.await.unwrap().unwrap();
    drop(client);
    let started = rig.store.started.lock();
    let (write, timing) = started.last().unwrap();
    assert_eq!(shard_of(&write.key, 2), 1);
    timing.map_or(Duration::ZERO, |timing| timing.unread)
}

#[tokio::test(start_paused = true)]
async fn a_write_that_lies_unread_behind_a_full_backlog_counts_from_when_it_came() {
    assert!(unread_time("").await > 1_000 * MS);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_behind_a_read_that_lay_unread() {
    assert!(unread_time(&format!("get {}\r\n", key(1))).await > 1_000 * MS);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_lies_in_its_clients_kernel() {
    let large = format!("set {} 0 0 500000 noreply\r\n{}\r\n", key(1), "v".repeat(500_000));
    assert!(unread_time(&large.repeat(8)).await > 1_000 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_flush_that_has_lain_unread_fails() {
    let rig = Rig::new(None);
    let (mut client, _served, others) = rig.without_room(rig.connect_in_memory()).await;
    send(&mut client, set(0, 0).repeat(20) + "flush_all 3 noreply\r\n").await;
    sleep(4_000 * MS).await;
    drop(others);
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0, "the gateway hangs up");
    let started = rig.store.started.lock();
    assert!(!started.iter().any(|(write, _)| matches!(write.change, Change::FlushAll(_))));
}

#[tokio::test(start_paused = true)]
async fn a_late_write_that_fails_ends_its_connection_only_once_a_reply_is_wanted() {
    for request in ["mn\r\n", "get k\r\n"] {
        let rig = Rig::new(None);
        let (mut client, _served) = rig.connect_in_memory();
        send(&mut client, format!("delete {OVERTAKEN_KEY} noreply\r\n")).await;
        assert!(timeout(5_000 * MS, client.read(&mut [0])).await.is_err(), "it has hung up");
        send(&mut client, set(1, 0) + request).await;
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0, "{request} is answered");
        assert_eq!((rig.store.started.lock().len(), rig.shared.background.dropped()), (2, 1));
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: an-unread-write-lands-after-later-ones"]
async fn a_write_that_lies_beyond_what_a_kernel_usually_holds_counts_from_when_it_was_sent() {
    let large = format!("set {} 0 0 500000 noreply\r\n{}\r\n", key(1), "v".repeat(500_000));
    assert!(unread_time(&large.repeat(20)).await > 1_000 * MS);
}
