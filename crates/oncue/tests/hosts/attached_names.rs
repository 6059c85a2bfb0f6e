//! What names need of an attached service, as of a linked one.

use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Cores, Host, Outcome, Part, Refusal, Service, Serving};
use oncue_testing::{is_in_own_process, wait_until};

use crate::attached::{FAR_ECHO, Site};
use crate::{ECHO, PATIENCE, config, echo, pattern};

#[tokio::test]
async fn replicas_of_the_other_ip_version_are_left_out() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let client = site.attach(echo()).0.client().with_timeout(PATIENCE);
    let others = |count| (1..=count).map(|port| SocketAddr::from((Ipv6Addr::LOCALHOST, port)));
    for count in [1, 100] {
        let addresses = Vec::from_iter(others(count).chain([site.pair.server.address()]));
        let pool = client.pool(&addresses).unwrap();
        for _ in 0..20 {
            let outcome = client.call(&pool.draw(), FAR_ECHO, pattern(9)).await;
            assert_eq!(outcome.into_result(), Ok(pattern(9)));
        }
    }
    let none = client.shard(&Vec::from_iter(others(2))).unwrap();
    let error = client.call(&none, FAR_ECHO, pattern(9)).await.into_result().unwrap_err();
    assert!(error.to_string().contains("use one IP version"), "{error}");
}

#[test]
fn a_pool_passes_over_the_replicas_that_the_host_has_found_silent() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let client = site.attach(echo()).0.client().with_timeout(Duration::from_millis(100));
    let dead = [(); 23].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let live = site.pair.server.address();
    let addresses = dead.iter().map(|it| it.local_addr().unwrap()).chain([live]);
    let pool = client.pool(&Vec::from_iter(addresses)).unwrap();
    wait_until("every draw has the live replica", || {
        let shards = [(); 24].map(|()| pool.draw());
        block_on(client.fan_out(FAR_ECHO, shards.iter().map(|it| (it, pattern(9)))));
        (0..1000).all(|_| pool.draw().addresses().any(|it| it == live))
    });
}

#[tokio::test]
async fn a_service_keeps_its_own_name_beside_an_announced_one_of_its_process() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let announce = |name| Serving::new(site.pair.server.address(), name, 2, [0].into());
    let (_own, (other, thread)) = (site.attach(echo()), site.attach(Service::new("other")));
    let shard = site.pair.shard.clone().asking_for(Part::new("test", 1, 0).or_unannounced());
    let ask = || site.pair.client.call(&shard, ECHO, pattern(9));
    let _announced = announce("other");
    assert_eq!(ask().await.into_result(), Ok(pattern(9)));
    other.stop();
    thread.join().unwrap().unwrap();
    assert_eq!(ask().await.into_result(), Ok(pattern(9)));
    let _alias = announce("canary");
    assert_eq!(ask().await, Outcome::Busy(Refusal::Declined));
}

#[test]
fn a_pool_passes_over_the_replicas_that_drained_while_its_service_was_idle() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let client = site.attach(echo()).0.client().with_timeout(PATIENCE).with_hedging(false);
    let config = || Config { cores: Cores::Floating(1), ..config() };
    let hosts = [(); 12].map(|()| Host::bind(config()).unwrap().service(echo()).start().unwrap());
    let pool = client.pool(&hosts.each_ref().map(Host::address)).unwrap();
    wait_until("each has answered", || {
        block_on(client.call(&pool.draw(), ECHO, pattern(9))).into_result().unwrap();
        hosts.iter().all(|it| it.stats().calls_answered > 0)
    });
    let [live, leaving @ ..] = &hosts;
    std::thread::scope(|scope| {
        for host in leaving {
            scope.spawn(|| assert!(host.drain(PATIENCE)));
        }
    });
    wait_until("every draw has the live replica", || {
        (0..1000).all(|_| pool.draw().addresses().any(|it| it == live.address()))
    });
}
