//! What becomes of the handlers that are waiting when their host goes, and their process does not.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use oncue::{Method, Service};
use oncue_testing::{is_in_own_process, wait_until};
use tokio::sync::Notify;

use crate::attached::Site;
use crate::{Pair, config};

const TRANSFER: Method<(), ()> = Method::write("test", "transfer");
const AUDIT: Method<(), ()> = Method::read("test", "audit");

#[derive(Default)]
struct Bank {
    begun: AtomicUsize,
    may_end: Notify,
    ended: AtomicUsize,
    returned: AtomicUsize,
}

/// Like a pooled connection, it goes back in a task of its own. Then it panics.
struct Borrowed(Arc<Bank>);

impl Drop for Borrowed {
    fn drop(&mut self) {
        let bank = Arc::clone(&self.0);
        tokio::spawn(async move { bank.returned.fetch_add(1, SeqCst) });
        panic!("on purpose");
    }
}

impl Bank {
    fn service(self: &Arc<Self>) -> Service {
        let [writer, reader] = [self, self].map(Arc::clone);
        Service::new("test")
            .handle_async(TRANSFER, move |_, ()| {
                let bank = Arc::clone(&writer);
                async move {
                    bank.begun.fetch_add(1, SeqCst);
                    bank.may_end.notified().await;
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    bank.ended.fetch_add(1, SeqCst);
                    Ok(())
                }
            })
            .handle_async(AUDIT, move |_, ()| {
                let bank = Arc::clone(&reader);
                async move {
                    bank.begun.fetch_add(1, SeqCst);
                    let _borrowed = Borrowed(bank);
                    let (_sender, never) = tokio::sync::oneshot::channel();
                    never.await.unwrap()
                }
            })
    }

    fn begin(&self, pair: &Pair, method: Method<(), ()>) -> impl Sized + use<> {
        let call = pair.client.with_hedging(false).call(&pair.shard, method, ());
        wait_until("the handler has begun", || self.begun.load(SeqCst) == 1);
        call
    }
}

#[test]
fn a_linked_write_runs_to_its_end_after_its_host_is_dropped() {
    let bank = Arc::<Bank>::default();
    let pair = Pair::new(bank.service());
    let _call = bank.begin(&pair, TRANSFER);
    drop(pair);
    bank.may_end.notify_one();
    wait_until("the write has ended", || bank.ended.load(SeqCst) == 1);
}

#[test]
fn an_attached_write_runs_to_its_end_without_its_host_before_serve_returns() {
    if !is_in_own_process() {
        return;
    }
    for is_stopping in [false, true] {
        let (site, bank) = (Site::new(config()), Arc::<Bank>::default());
        let (attachment, thread) = site.attach(bank.service());
        let _call = bank.begin(&site.pair, TRANSFER);
        drop(site);
        wait_until("it is detached", || !attachment.is_attached());
        bank.may_end.notify_one();
        wait_until("the write has ended", || is_stopping || bank.ended.load(SeqCst) == 1);
        attachment.stop();
        thread.join().unwrap().unwrap();
        assert_eq!(bank.ended.load(SeqCst), 1);
    }
}

#[test]
fn an_attached_reads_destructor_may_use_tokio_or_panic_when_its_host_goes() {
    if !is_in_own_process() {
        return;
    }
    let (site, bank) = (Site::new(config()), Arc::<Bank>::default());
    let (attachment, thread) = site.attach(bank.service());
    let _call = bank.begin(&site.pair, AUDIT);
    drop(site.pair.server);
    wait_until("the read is dropped", || bank.returned.load(SeqCst) == 1 || thread.is_finished());
    attachment.stop();
    thread.join().unwrap().unwrap();
}
