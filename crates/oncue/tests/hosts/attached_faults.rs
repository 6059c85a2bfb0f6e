//! A sound service whose host is restarted or paused while a handler computes.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{AttachConfig, Attachable, Attachment, Config, Error, Host, Method, Secret};
use oncue_rig::Launch;
use oncue_testing::{is_in_own_process, wait_until};

use crate::{ECHO, PATIENCE, Pair, config, echo, pattern};

const COMPUTE: Method<(), ()> = Method::write("test", "compute");
const AWAIT: Method<(), ()> = Method::write("test", "await");
const HANG_LIMIT: Duration = Duration::from_secs(5);
const FOLDER: &str = "ONCUE_TEST_FOLDER";

static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static IS_AWAITING: AtomicBool = AtomicBool::new(false);
static MAY_END: AtomicBool = AtomicBool::new(false);
static HAS_ENDED: AtomicBool = AtomicBool::new(false);

fn start_host(folder: &Path, config: Config) -> Host {
    let attachments = AttachConfig::new(folder.join("socket"), [Attachable::new("test")]);
    let attachments = AttachConfig { hang_limit: HANG_LIMIT, ..attachments };
    Host::bind(config).unwrap().attachments(attachments).start().unwrap()
}

fn attach(folder: &Path) -> (Attachment, JoinHandle<Result<(), Error>>) {
    let service = echo()
        .handle(COMPUTE, |_, ()| {
            HAS_BEGUN.store(true, SeqCst);
            while !MAY_END.load(SeqCst) {
                sleep(Duration::from_millis(1));
            }
            HAS_ENDED.store(true, SeqCst);
            Ok(())
        })
        .handle_async(AWAIT, |_, ()| async {
            IS_AWAITING.store(true, SeqCst);
            while !HAS_ENDED.load(SeqCst) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Ok(())
        });
    let attachment = Attachment::to(folder.join("socket"));
    let serving = attachment.clone();
    let thread = std::thread::spawn(move || serving.serve(service));
    wait_until("it has attached", || attachment.is_attached());
    (attachment, thread)
}

#[test]
fn a_write_that_computes_within_its_deadline_outlasts_its_host() {
    if !is_in_own_process() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let pair = Pair::calling(start_host(folder.path(), config()), config());
    let (attachment, thread) = attach(folder.path());
    let _open = pair.client.call(&pair.shard, COMPUTE, ());
    wait_until("it has begun", || HAS_BEGUN.load(SeqCst));
    drop(pair.server);
    let _host = start_host(folder.path(), config());
    sleep(HANG_LIMIT + Duration::from_secs(1));
    assert!(!thread.is_finished());
    MAY_END.store(true, SeqCst);
    wait_until("it has attached again", || HAS_ENDED.load(SeqCst) && attachment.is_attached());
    attachment.stop();
    thread.join().unwrap().unwrap();
}

/// It does nothing unless another test starts it as a process of its own.
#[test]
fn child_host() {
    let Some(folder) = std::env::var_os(FOLDER) else { return };
    let secret = Secret::load(Path::new(&folder).join("secret")).unwrap();
    let host = start_host(folder.as_ref(), Config { secret, ..config() });
    std::fs::write(Path::new(&folder).join("address"), host.address().to_string()).unwrap();
    sleep(10 * PATIENCE);
}

#[test]
fn a_host_does_not_blame_its_own_pause_on_a_handler() {
    if !is_in_own_process() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    Secret::of_this_process().save(folder.path().join("secret")).unwrap();
    let launch = Launch::new("env").args([format!("{FOLDER}={}", folder.path().display())]);
    let launch = launch.args([std::env::current_exe().unwrap()]);
    let host = launch.args(["--exact", "attached_faults::child_host"]).piped().spawn().unwrap();
    let address = || std::fs::read_to_string(folder.path().join("address")).ok()?.parse().ok();
    wait_until("the host has started", || address().is_some());
    let (attachment, thread) = attach(folder.path());
    let caller = Host::bind(config()).unwrap().start().unwrap();
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[address().unwrap()]).unwrap();
    assert_eq!(block_on(client.call(&shard, ECHO, pattern(9))).into_result(), Ok(pattern(9)));
    let bystander = client.call(&shard, AWAIT, ());
    wait_until("another write waits", || IS_AWAITING.load(SeqCst));
    while !HAS_BEGUN.load(SeqCst) {
        _ = block_on(client.with_timeout(Duration::from_millis(200)).call(&shard, COMPUTE, ()));
    }

    host.pause();
    sleep(HANG_LIMIT + Duration::from_secs(1));
    host.resume();
    sleep(Duration::from_millis(100));
    MAY_END.store(true, SeqCst);
    assert_eq!(block_on(bystander).into_result(), Ok(()));
    assert_eq!(block_on(client.call(&shard, ECHO, pattern(9))).into_result(), Ok(pattern(9)));
    attachment.stop();
    thread.join().unwrap().unwrap();
}
