//! What calls meet while a service's shard count changes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use oncue::{Host, Method, Outcome, Refusal, Service};
use oncue_names::{Announcement, Hosts, Names, Shards};
use oncue_testing::wait_until;
use pollster::block_on;

use super::Etcd;
use crate::{Load, NEGATE, caller, config, leaf, wait_until_found};

/// Both answer with their host's shard count.
const READ: Method<u64, u64> = Method::read("leaf", "read");
const WRITE: Method<u64, u64> = Method::write("leaf", "write");

/// A host of all its shards, which counts the writes that it runs.
fn whole_host(names: &Names, count: usize) -> (Host, Announcement, Arc<AtomicU64>) {
    let writes = Arc::<AtomicU64>::default();
    let own = Arc::clone(&writes);
    let service = Service::new("leaf").handle(READ, move |_, key| Ok(key + count as u64));
    let service = service.handle(WRITE, move |_, key| {
        own.fetch_add(1, SeqCst);
        Ok(key + count as u64)
    });
    let host = Host::bind(config("127.0.0.1:0")).unwrap().service(service).start().unwrap();
    let announcement = names.announce("leaf", host.address(), Shards::of(count, 0..count)).unwrap();
    (host, announcement, writes)
}

/// Leaves etcd as a command that was interrupted after its first write does, and returns once
/// `hosts` has heard. A host that never acknowledges holds the change up until its key is deleted.
fn begin_a_change_to_four_shards(etcd: &Etcd, hosts: &Hosts) {
    let put =
        |key, value| assert!(etcd.control(&format!("put /oncue/map/services/leaf/{key} {value}")));
    put("127.0.0.1:1", "count=3\nserved=[0]");
    put("shards", "count=2\nchanges=3000000001\nnext={count=4,changes=3000000002}");
    let known = hosts.addresses().len();
    put("127.0.0.1:2", "count=2\nserved=[0]");
    wait_until("the caller has heard", || hosts.addresses().len() > known);
    put("127.0.0.1:2", "count=2\nserved=[]");
    wait_until("the caller has heard", || hosts.addresses().len() == known);
    let names = etcd.names();
    wait_until("the hosts acknowledge", || names.status("leaf").unwrap().awaited().len() == 1);
}

fn let_the_change_end(etcd: &Etcd) {
    assert!(etcd.control("del /oncue/map/services/leaf/127.0.0.1:1"));
}

#[test]
fn changes_from_one_shard_and_back_fail_no_read() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let all = [Shards::stateless(), Shards::of(2, [0]), Shards::of(2, [1]), Shards::of(5, 0..5)];
    let leaves = all.map(|shards| {
        let host = leaf(shards.clone());
        (etcd.names().announce("leaf", host.address(), shards).unwrap(), host)
    });
    let (_caller, client) = caller();
    let hosts = etcd.names().find("leaf", &client).unwrap();
    wait_until_found(&hosts, [&leaves[0].1]);
    let load = Load::start(&client, &hosts);
    for (count, generation) in [2, 5, 2, 2, 1, 5, 1].into_iter().zip(1..) {
        etcd.set_shard_count("leaf", count, generation);
        wait_until("the caller switches", || hosts.shard_count() == count);
        load.wait_for_more_pages();
    }
    load.finish();
}

#[test]
fn every_kind_of_call_waits_for_an_interrupted_change_which_the_hosts_then_end() {
    let Some(etcd) = Etcd::start_with_two_shards("leaf") else { return };
    let [old, new] = [2, 4].map(|count| whole_host(&etcd.names(), count));
    let (_caller, client) = caller();
    let hosts = etcd.names().find("leaf", &client).unwrap();
    wait_until_found(&hosts, [&old.0]);
    begin_a_change_to_four_shards(&etcd, &hosts);

    let shard = hosts.for_key("key").unwrap();
    let alone = [client.call(&shard, READ, 10), client.call(&shard, WRITE, 20)];
    let mut page = client.page();
    let handles = [
        page.call(&shard, WRITE, 30),
        page.call_lazily(&shard, READ, || 40),
        page.call_as(&client, (&shard, READ), 50).unwrap(),
    ];
    page.send();
    let declined = Outcome::Busy(Refusal::Declined);
    let by_number = client.call(&hosts.shard(0, 2).unwrap(), READ, 0);
    assert_eq!(block_on(by_number), declined);
    assert_eq!(block_on(client.with_retries(false).call(&shard, READ, 0)), declined);
    let hasty = client.with_timeout(Duration::from_millis(500)).call(&shard, READ, 0);
    assert!(block_on(hasty).is_busy());

    let_the_change_end(&etcd);
    assert_eq!(alone.map(|call| block_on(call).into_result()), [Ok(14), Ok(24)]);
    block_on(page.all());
    assert_eq!(handles.map(|it| page.take(it).outcome.into_result()), [Ok(34), Ok(44), Ok(54)]);
    assert_eq!([old.2.load(SeqCst), new.2.load(SeqCst)], [0, 2]);
}

#[test]
fn a_later_command_takes_a_change_back() {
    let Some(etcd) = Etcd::start_with_two_shards("leaf") else { return };
    let [old, _new] = [2, 4].map(|count| whole_host(&etcd.names(), count));
    let (_caller, client) = caller();
    let hosts = etcd.names().find("leaf", &client).unwrap();
    wait_until_found(&hosts, [&old.0]);
    begin_a_change_to_four_shards(&etcd, &hosts);
    let waiting = client.call(&hosts.for_key("key").unwrap(), READ, 10);
    // An old host of an earlier release, which holds up only a change to another count.
    assert!(etcd.control("put /oncue/map/services/leaf/127.0.0.1:1 count=2\nserved=[0]"));
    etcd.set_shard_count("leaf", 2, 3);
    assert_eq!(block_on(waiting).into_result(), Ok(12));
}

/// One key in etcd stands for both, so its acknowledgement must hold for both.
#[test]
fn a_host_that_has_announced_both_counts_answers_only_under_the_one_in_use() {
    let Some(etcd) = Etcd::start_with_two_shards("leaf") else { return };
    let ((_caller, client), names) = (caller(), etcd.names());
    let host = crate::unannounced_leaf_at("127.0.0.1:0", Shards::stateless());
    let announce = |count| names.announce("leaf", host.address(), Shards::of(count, 0..count));
    let (_old, hosts) = (announce(2).unwrap(), names.find("leaf", &client).unwrap());
    wait_until_found(&hosts, [&host]);
    let (stale, _new) = (hosts.shard(0, 2).unwrap(), announce(4).unwrap());
    etcd.set_shard_count("leaf", 4, 2);
    assert!(block_on(client.call(&stale, NEGATE, 0)).is_busy());
}
