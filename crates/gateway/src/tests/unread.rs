//! What the store is told of a write that has lain unread behind a full backlog.

use super::*;

/// For how long the store is told that the last write surely lay unread, if it came behind `ahead`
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
async fn a_write_behind_a_read_that_lay_unread_counts_from_when_it_starts() {
    assert_eq!(unread_time(&format!("get {}\r\n", key(1))).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: an-unread-write-lands-after-later-ones"]
async fn a_write_that_lies_unread_behind_a_full_intake_counts_from_when_it_was_sent() {
    let large = format!("set {} 0 0 500000 noreply\r\n{}\r\n", key(1), "v".repeat(500_000));
    assert!(unread_time(&large.repeat(20)).await > 1_000 * MS);
}
