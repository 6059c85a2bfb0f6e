//! What a client is owed for a write that no fence has confirmed, where no server could owe more.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_time_to_live_counts_from_when_its_write_is_read_and_a_unix_time_stays_a_date() {
    let rig = Rig::new(None);
    let (mut client, _, others) = rig.without_room(rig.connect_in_memory()).await;
    let date = stats::unix_time().as_secs() + 100;
    send(&mut client, set(0, 0).repeat(20) + &set(1, 4) + &set(1, date)).await;
    sleep(6000 * MS).await;
    let freed_at = clock::now();
    drop(others);
    rig.await_writes(30).await;
    let [.., (lasting, since_read), (_, dated)] = &rig.store.started.lock()[..] else { panic!() };
    assert!(matches!(&lasting.change, Change::Set(value) if value.ttl == Some(4000 * MS)));
    assert!(since_read.is_none_or(|it| it.from >= freed_at), "{since_read:?}");
    assert!(dated.is_some_and(|it| it.is_date && it.from >= freed_at), "{dated:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flushs_delay_counts_from_when_it_is_read() {
    let rig = Rig::new(None);
    let (mut client, _) = rig.connect_in_memory();
    sleep(6000 * MS).await;
    let sent_at = clock::now();
    send(&mut client, "flush_all 3 noreply\r\n".into()).await;
    rig.await_writes(2).await;
    for (flush, timing) in &*rig.store.started.lock() {
        let Timing { from, doubt, .. } = timing.unwrap();
        assert_eq!((&flush.change, doubt), (&Change::FlushAll(3000 * MS), Duration::ZERO));
        assert!((sent_at..=clock::now()).contains(&from));
    }
}

/// Its `NS` makes the kernel of a client that has closed drop what it has not sent.
#[tokio::test]
async fn a_client_that_ends_only_its_own_half_loses_no_quiet_write_behind_a_reply() {
    for has_closed in [false, true] {
        let rig = Rig::new(None);
        let (mut client, served, others) = rig.connect_without_room().await;
        let refused = format!("ms {TAKEN_KEY} 1 q ME\r\nv\r\n");
        let load = quiet_set(0, 1).repeat(30) + &refused + &quiet_set(1, 1000).repeat(300);
        send(&mut client, load).await;
        client.shutdown().await.unwrap();
        let client = Some(client).filter(|_| !has_closed);
        drop(others);
        served.await.unwrap().unwrap();
        let is_whole = rig.store.started.lock().len() == 339;
        let is_reported = rig.shared.cut_short.load(Relaxed) == 1;
        assert!(is_whole || has_closed && is_reported);
        if let Some(mut client) = client {
            let mut replies = String::new();
            client.read_to_string(&mut replies).await.unwrap();
            assert_eq!(replies, "NS\r\n");
        }
    }
}

#[tokio::test]
async fn quiet_tls_writes_that_begin_after_a_hang_up_pass_no_fence_and_their_loss_fails_a_stop() {
    for is_fenced in [false, true] {
        let (rig, mut client, served) = Rig::with_tls_client().await;
        let others = Share::new(&rig.shared.background).admit(0, 65 << 20, Time::ZERO);
        // Only a client that has asked for this is sent the word that makes its kernel drop them.
        send(&mut client, quiet_set(1, 1) + "version\r\n").await;
        while client.read_u8().await.unwrap() != b'\n' {}
        rig.shared.stopping_since.get_or_init(clock::now);
        client.get_ref().0.peek(&mut [0]).await.unwrap();
        let load = quiet_set(0, 1).repeat(30) + &quiet_set(1, 1000).repeat(300);
        send(&mut client, load + if is_fenced { "mn\r\n" } else { "" }).await;
        client.flush().await.unwrap();
        if is_fenced {
            assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
        }
        drop((client, others));
        served.await.unwrap().unwrap();
        let started = rig.store.started.lock().len();
        assert!(started == 331 || rig.shared.cut_short.load(Relaxed) == 1, "{started}");
    }
}

#[tokio::test]
async fn a_stop_leaves_an_idle_tls_client_nothing_to_read_that_would_cost_it_its_quiet_writes() {
    let (rig, mut client, _served) = Rig::with_tls_client().await;
    send(&mut client, "mg absent\r\n".into()).await;
    client.read_exact(&mut [0; 4]).await.unwrap();
    rig.shared.stopping_since.get_or_init(clock::now);
    assert_eq!(client.get_ref().0.peek(&mut [0]).await.unwrap(), 0);
}

/// To the gateway, a path that is down is only a delay.
#[tokio::test(start_paused = true)]
async fn a_write_whose_path_outlasts_a_hang_up_is_lost_and_passes_no_fence() {
    let (rig, mut client, served) = after_a_shut_window().await;
    sleep(15_000 * MS).await;
    served.await.unwrap().unwrap();
    client.write_all((set(1, 0) + "mn\r\n").as_bytes()).await.unwrap_err();
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    assert_eq!(rig.store.started.lock().len(), 108);
}
