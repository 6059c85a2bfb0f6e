//! Real hosts, each with the credential of its own workload.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{
    Access, AttachConfig, Attachable, Attachment, Config, Context, ErrorKind, Host, Method,
    Outcome, Rotation, Secret, Service, StreamError, StreamMethod,
};
use oncue_operate::Policy;
use oncue_testing::wait_until;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(30);
const GET: Method<(), String> = Method::read("shop", "get");
const PUT: Method<(), String> = Method::write("shop", "put");
const WIPE: Method<(), String> = Method::write("shop", "wipe");

const POLICY: &str = r#"
    back.shop = { read = ["leaf"], write = ["web"] }
    back.other.admin = ["ads"]
    back.store = {}
    back."*".admin = ["boss"]
    leaf."*".read = ["web", "stranger"]
"#;

fn shop() -> Service {
    let name = |context: &Context, ()| Ok(context.caller().unwrap_or("nobody").to_owned());
    let shop = Service::new("shop").handle(GET, name).handle(PUT, name).handle(WIPE, name);
    shop.requiring(WIPE, Access::Admin)
}

struct Authority {
    secret: Secret,
    folder: TempDir,
}

impl Authority {
    fn new() -> Self {
        let this = Self { secret: Secret::generate(), folder: TempDir::new().unwrap() };
        this.issue(POLICY).unwrap();
        this
    }

    fn issue(&self, policy: &str) -> Result<Vec<String>, oncue::Error> {
        policy.parse::<Policy>()?.issue(&self.secret, self.folder.path())
    }

    fn path(&self, workload: &str) -> PathBuf {
        self.folder.path().join(format!("{workload}.credential"))
    }

    fn config(&self, workload: &str) -> Config {
        let secret = Secret::follow(self.path(workload)).unwrap();
        Config { secret, core_wait_max: PATIENCE, ..Config::new(([127, 0, 0, 1], 0).into()) }
    }

    fn start(&self, workload: &str) -> Host {
        Host::bind(self.config(workload)).unwrap().service(shop()).start().unwrap()
    }
}

/// The name that each method's handler sees, or `-` where the call is denied.
fn names_seen(caller: &Host, server: SocketAddr) -> [String; 3] {
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[server]).unwrap();
    [GET, PUT, WIPE].map(|method| match block_on(client.call(&shard, method, ())) {
        Outcome::Response(Err(error)) if error.kind == ErrorKind::Denied => "-".into(),
        outcome => outcome.into_result().unwrap(),
    })
}

fn is_shut_out(caller: &Host, server: &Host) -> bool {
    let client = caller.client().with_timeout(Duration::from_millis(200));
    let (shard, before) = (client.shard(&[server.address()]).unwrap(), server.stats().unauthentic);
    let outcome = block_on(client.call(&shard, GET, ()));
    !matches!(outcome, Outcome::Response(_)) && server.stats().unauthentic > before
}

fn check_rights(authority: &Authority, back: &Host) {
    for (workload, expected) in [
        ("ads", ["-", "-", "-"]),
        ("leaf", ["leaf", "-", "-"]),
        ("web", ["web", "web", "-"]),
        ("boss", ["boss", "boss", "boss"]),
    ] {
        assert_eq!(names_seen(&authority.start(workload), back.address()), expected);
    }
    assert_eq!(back.stats().unauthentic, 0);
    assert!(back.stats().services[0].errors["PERMISSION_DENIED"] >= 6);
}

#[test]
fn a_handler_knows_its_caller_and_runs_only_for_those_that_are_listed() {
    let authority = Authority::new();
    check_rights(&authority, &authority.start("back"));

    let shared = Config { secret: Secret::generate(), ..authority.config("back") };
    let shared = Host::bind(shared).unwrap().service(shop()).start().unwrap();
    assert_eq!(names_seen(&shared, shared.address()), ["nobody"; 3]);
}

#[test]
fn a_batch_needs_what_its_calls_do() {
    let authority = Authority::new();
    let name = |context: &Context, ()| Ok(context.caller().unwrap().to_owned());
    let methods = [GET, PUT, WIPE].map(Method::batched);
    let shop = methods.iter().fold(Service::new("shop"), |shop, &it| shop.handle(it, name));
    let back = Host::bind(authority.config("back")).unwrap();
    let back = back.service(shop.requiring(WIPE, Access::Admin)).start().unwrap();
    for (workload, allowed) in [("ads", 0), ("leaf", 1), ("web", 2), ("boss", 3)] {
        let caller = authority.start(workload);
        let client = caller.client().with_timeout(PATIENCE);
        let shard = client.shard(&[back.address()]).unwrap();
        for (place, method) in methods.into_iter().enumerate() {
            for outcome in block_on(client.fan_out(method, [(&shard, ()); 8])) {
                match outcome {
                    Outcome::Response(Ok(name)) => assert!(place < allowed && name == workload),
                    Outcome::Response(Err(error)) if place >= allowed => {
                        assert_eq!(error.kind, ErrorKind::Denied)
                    }
                    outcome => panic!("{workload}, {method:?}: {outcome:?}"),
                }
            }
        }
    }
}

#[test]
fn an_attached_service_has_the_same_names_and_lists() {
    let authority = Authority::new();
    let socket = authority.folder.path().join("socket");
    let attachments = AttachConfig::new(&socket, [Attachable::new("shop")]);
    let attachments = AttachConfig { hang_limit: PATIENCE, ..attachments };
    let back = Host::bind(authority.config("back")).unwrap().attachments(attachments);
    let (back, attachment) = (back.start().unwrap(), Attachment::to(socket));
    let serving = attachment.clone();
    let serving = std::thread::spawn(move || serving.serve(shop()));
    wait_until("it has attached", || attachment.is_attached());
    check_rights(&authority, &back);
    attachment.stop();
    serving.join().unwrap().unwrap();
}

#[test]
fn a_stream_needs_its_methods_access_for_as_long_as_it_lasts() {
    const STREAMS: [StreamMethod<(), String>; 3] = [
        StreamMethod::read("shop", "watch"),
        StreamMethod::write("shop", "upload"),
        StreamMethod::write("shop", "restore"),
    ];
    let add = |shop: Service, method| {
        shop.handle_stream(method, async |context, mut requests, mut names| {
            names.send(context.caller().unwrap().to_owned()).await?;
            Ok(_ = requests.recv().await?)
        })
    };
    let shop =
        STREAMS.into_iter().fold(shop(), add).requiring_for_stream(STREAMS[2], Access::Admin);
    let authority = Authority::new();
    let back = Host::bind(authority.config("back")).unwrap().service(shop).start().unwrap();
    let open = |caller: &Host, method| {
        caller.client().open(&caller.client().shard(&[back.address()]).unwrap(), method)
    };
    let next = |names: &mut oncue::Receiver<String>| match block_on(names.recv()) {
        Err(StreamError::Error(error)) if error.kind == ErrorKind::Denied => "-".into(),
        name => name.unwrap().unwrap(),
    };
    for expected in [["leaf", "-", "-"], ["web", "web", "-"], ["boss", "boss", "boss"]] {
        let caller = authority.start(expected[0]);
        assert_eq!(STREAMS.map(|method| next(&mut open(&caller, method).1)), expected);
    }
    let web = authority.start("web");
    let [mut watch, mut upload] = [0, 1].map(|index| open(&web, STREAMS[index]));
    assert_eq!([next(&mut watch.1), next(&mut upload.1)], ["web"; 2]);
    authority.issue(&POLICY.replace(r#"["leaf"], write = ["web"]"#, r#"["web"]"#)).unwrap();
    // A denial would say that it has not run.
    assert_eq!(block_on(upload.1.recv()), Err(StreamError::Lost(oncue::Loss::Revoked)));
    authority
        .issue(
            &POLICY
                .replace(r#"["leaf"], write = ["web"]"#, r#"["leaf"]"#)
                .replace(r#"["ads"]"#, r#"["web"]"#),
        )
        .unwrap();
    assert_eq!(next(&mut watch.1), "-");
}

#[test]
fn an_unlisted_or_renamed_credential_runs_no_handler() {
    let authority = Authority::new();
    let text = std::fs::read_to_string(authority.path("leaf")).unwrap();
    std::fs::write(authority.path("leaf"), text.replace("workload leaf", "workload boss")).unwrap();
    let unissued = Config { secret: authority.secret.clone(), ..authority.config("web") };
    let (back, unissued) =
        (authority.start("back"), Host::bind(unissued).unwrap().start().unwrap());
    let foreign = Authority::new().start("boss");
    for caller in [authority.start("stranger"), authority.start("leaf"), foreign, unissued] {
        wait_until("its datagrams are dropped", || is_shut_out(&caller, &back));
    }
    assert_eq!(back.stats().calls_answered, 0);
}

#[test]
fn a_rotation_fails_no_call_and_a_caller_that_is_removed_is_shut_out() {
    let authority = Authority::new();
    let (back, web) = (authority.start("back"), authority.start("web"));
    let old = Secret::load(authority.path("web")).unwrap();
    let old =
        Host::bind(Config { secret: old, ..authority.config("web") }).unwrap().start().unwrap();
    for step in [Rotation::Add, Rotation::Switch, Rotation::Retire] {
        authority.secret.rotate(step).unwrap();
        authority.issue(POLICY).unwrap();
        wait_until("both have taken the step", || {
            assert_eq!(names_seen(&web, back.address()), ["web", "web", "-"]);
            let latest = authority.secret.fingerprints();
            [&back, &web].iter().all(|host| host.config().secret.fingerprints() == latest)
        });
    }
    wait_until("the old key is useless", || is_shut_out(&old, &back));
    authority.issue("leaf.shop.read = ['ads']").unwrap();
    let elsewhere = Authority { secret: authority.secret.clone(), folder: TempDir::new().unwrap() };
    elsewhere.issue(POLICY).unwrap();
    let kept = elsewhere.start("web");
    wait_until("a copy that it has kept is useless", || is_shut_out(&kept, &back));
}

#[test]
fn a_caller_goes_on_when_an_address_restarts_or_passes_to_another_workload() {
    let authority = Authority::new();
    let (web, mut server) = (authority.start("web"), authority.start("back"));
    let listen = server.address();
    let _sessions = web.client().shard(&[listen]).unwrap();
    assert_eq!(names_seen(&web, listen), ["web", "web", "-"]);
    for (workload, expected) in [("back", ["web", "web", "-"]), ("leaf", ["web", "-", "-"])] {
        drop(server);
        let binding =
            oncue_testing::rebind(|| Host::bind(Config { listen, ..authority.config(workload) }));
        server = binding.service(shop()).start().unwrap();
        assert_eq!(names_seen(&web, listen), expected);
    }
}

#[test]
fn a_callee_is_sent_no_call_for_another_workloads_service() {
    let authority = Authority::new();
    authority.issue("back.shop.write = ['web']\nads.banners.read = ['web']").unwrap();
    let show = Method::<(), ()>::read("banners", "show");
    let banners = Service::new("banners").handle(show, |_, ()| Ok(()));
    let ads = Host::bind(authority.config("ads")).unwrap().service(shop()).service(banners);
    let (ads, web) = (ads.start().unwrap(), authority.start("web"));
    let shard = web.client().shard(&[ads.address()]).unwrap();
    for _before_and_after_they_have_a_session in 0..2 {
        let client = web.client().with_timeout(Duration::from_millis(300));
        assert!(!matches!(block_on(client.call(&shard, GET, ())), Outcome::Response(_)));
        block_on(client.with_timeout(PATIENCE).call(&shard, show, ())).into_result().unwrap();
    }
    assert!(ads.stats().services[0].errors.is_empty());
    let unlisted = block_on(web.client().call(&shard, Method::<(), ()>::read("other", "get"), ()));
    assert!(matches!(unlisted, Outcome::Response(Err(it)) if it.kind == ErrorKind::Denied));
}

#[test]
fn notes_are_taken_only_from_those_who_administer_the_store() {
    let (authority, (sender, heard)) = (Authority::new(), mpsc::channel());
    let back = authority.start("back");
    back.client().messenger().unwrap().listen(Box::new(move |notes| {
        notes.for_each(|note| sender.send(note.bytes.to_vec()).unwrap());
    }));
    for workload in ["web", "boss"] {
        let caller = authority.start(workload);
        let shard = caller.client().shard(&[back.address()]).unwrap();
        names_seen(&caller, back.address());
        let mut messenger = caller.client().messenger().unwrap();
        wait_until("it is sent", || messenger.send(&shard, workload.as_bytes()));
        names_seen(&caller, back.address());
    }
    assert_eq!(heard.recv_timeout(PATIENCE).unwrap(), b"boss");
}

#[test]
fn a_bad_policy_is_refused_and_changes_no_file() {
    let authority = Authority::new();
    let before = std::fs::read(authority.path("back")).unwrap();
    let many = String::from_iter((0..65).map(|it| format!("w{it}.shop.read = ['web']\n")));
    for (policy, advice) in [
        ("back.shop.own = ['web']", "lists read, write and admin"),
        ("back.shop.read = ['a/b']", "cannot name a workload"),
        ("back.'a b'.read = ['web']", "without spaces"),
        ("", "lets no workload"),
        ("back.shop.read = []", "lets no workload"),
        (&many, "over 64 workloads"),
    ] {
        let error = authority.issue(policy).unwrap_err().to_string();
        assert!(error.contains(advice), "{error}");
    }
    assert_eq!(std::fs::read(authority.path("back")).unwrap(), before);
    let credential = Secret::load(authority.path("web")).unwrap();
    assert!(POLICY.parse::<Policy>().unwrap().issue(&credential, authority.folder.path()).is_err());
    assert!(credential.rotate(Rotation::Add).is_err());
}

#[test]
fn a_service_that_checks_its_own_access_still_has_what_it_requires() {
    let authority = Authority::new();
    let back = Host::bind(authority.config("back")).unwrap();
    let back = back.service(shop().checking_its_own_access()).start().unwrap();
    assert_eq!(names_seen(&authority.start("ads"), back.address()), ["ads", "ads", "-"]);
    assert_eq!(names_seen(&authority.start("boss"), back.address()), ["boss"; 3]);
}

/// A request of this size needs a grant, which it gets only once it has stood in line.
#[test]
fn a_call_that_is_denied_takes_no_place_in_its_services_line() {
    let authority = Authority::new();
    let socket = authority.folder.path().join("socket");
    let back = Host::bind(authority.config("back")).unwrap().service(shop());
    let back = back.attachments(AttachConfig::new(&socket, [Attachable::new("till")]));
    authority.issue(&format!("{POLICY}back.till = {{}}")).unwrap();
    let (back, ads) = (back.start().unwrap(), authority.start("ads"));
    let client = ads.client().with_timeout(PATIENCE);
    let shard = client.shard(&[back.address()]).unwrap();
    for (service, method) in [("shop", "put"), ("till", "open")] {
        let call = client.call(&shard, Method::raw_write(service, method), vec![0; 100_000].into());
        let outcome = block_on(call);
        assert!(matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::Denied));
        assert!(back.stats().services.iter().all(|it| it.grants == 0));
    }
}

#[test]
#[ignore = "known bug: some-denied-calls-still-queue"]
fn a_call_that_only_its_service_can_deny_takes_no_place_in_its_line() {
    let authority = Authority::new();
    let bind = || Host::bind(authority.config("back")).unwrap();
    let put = Method::raw_write("shop", "put");
    let grants = |back: &Host, workload| {
        let caller = authority.start(workload);
        let client = caller.client().with_timeout(PATIENCE);
        let shard = client.shard(&[back.address()]).unwrap();
        let outcome = block_on(client.call(&shard, put, vec![0; 100_000].into()));
        assert!(matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::Denied));
        back.stats().services.iter().map(|it| it.grants).sum::<u64>()
    };
    let checking = || {
        let service = Service::new("shop").checking_its_own_access();
        service.handle(put, |context, it| context.check_access("shop", Access::Write).map(|()| it))
    };
    let own = grants(&bind().service(checking()).start().unwrap(), "leaf");
    // As a cache's service is, for a caller that may write under another name.
    let cache = checking().checking_for(Access::Write, &[put]);
    let added = grants(&bind().service(cache).start().unwrap(), "ads");

    let socket = authority.folder.path().join("socket");
    let back = bind().attachments(AttachConfig::new(&socket, [Attachable::new("shop")]));
    let (back, attachment) = (back.start().unwrap(), Attachment::to(socket));
    let serving = attachment.clone();
    let serving = std::thread::spawn(move || serving.serve(shop()));
    wait_until("it has attached", || attachment.is_attached());
    let attached = grants(&back, "leaf");
    attachment.stop();
    serving.join().unwrap().unwrap();
    assert_eq!([own, added, attached], [0; 3]);
}

#[test]
fn an_open_stream_loses_a_revoked_right_and_a_write_that_has_run_is_not_denied() {
    const ADD: StreamMethod<String, ()> = StreamMethod::write("notes", "add");
    const MAY_ADD: Method<String, bool> = Method::read("notes", "may-add");
    let authority = Authority::new();
    let issue = |books: &[&str]| {
        let rights =
            String::from_iter(books.iter().map(|it| format!("back.{it}.write = ['web']\n")));
        authority.issue(&format!("back.notes = {{}}\n{rights}")).unwrap();
    };
    issue(&["diary", "menu", "atlas"]);
    // An empty name writes to the last book again, with no new check.
    let notes = Service::new("notes")
        .checking_its_own_access()
        .handle(MAY_ADD, |context, book| Ok(context.has_access(&book, Access::Write)))
        .handle_stream(ADD, async |context, mut books, mut replies| {
            while let Some(book) = books.recv().await? {
                if !book.is_empty() {
                    context.check_access(&book, Access::Write)?;
                }
                replies.send(()).await?;
            }
            Ok(())
        });
    let back = Host::bind(authority.config("back")).unwrap().service(notes).start().unwrap();
    let web = authority.start("web");
    let client = web.client().with_timeout(PATIENCE);
    let shard = client.shard(&[back.address()]).unwrap();
    let add = |(sender, receiver): &mut (oncue::Sender<String>, oncue::Receiver<()>),
               book: &str| {
        block_on(sender.send(book.into())).and_then(|()| block_on(receiver.recv()))
    };
    let [mut diary, mut menu] = [(); 2].map(|()| client.open(&shard, ADD));
    assert_eq!([add(&mut diary, "diary"), add(&mut menu, "menu")], [Ok(Some(())), Ok(Some(()))]);

    issue(&["menu"]);
    wait_until("a call has lost the right", || {
        block_on(client.call(&shard, MAY_ADD, "diary".into())).into_result() == Ok(false)
    });
    assert_eq!(add(&mut diary, ""), Err(StreamError::Lost(oncue::Loss::Revoked)));
    assert_eq!(add(&mut menu, "menu"), Ok(Some(())));
    let Err(StreamError::Error(error)) = add(&mut menu, "atlas") else { panic!("no error") };
    assert!(error.kind == ErrorKind::Service && error.message.contains("lacks `write`"), "{error}");
}
