//! Tests of what a process can leave behind in its host.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Instant;

use nix::fcntl::{FallocateFlags, FcntlArg, SealFlag, fallocate, fcntl};
use nix::sys::socket::{setsockopt, sockopt};
use oncue::{AttachConfig, Attachable, Attachment, Host, Service};

use crate::impostor::{PATIENCE, attach, config, start_host, tell};
use crate::line;
use crate::messages::{Content, Outgoing, ToHost, ToService, VERSION};
use crate::os;

/// A file whose last close takes a minute, and its peer, which ends that wait when it is dropped.
fn lingering() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut file = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (peer, _) = listener.accept().unwrap();
    file.set_nonblocking(true).unwrap();
    while file.write(&[0; 1 << 16]).is_ok() {}
    setsockopt(&file, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 60 }).unwrap();
    (file, peer)
}

#[test]
fn a_process_that_dies_with_calls_and_timers_open_is_forgotten_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let (_host, silent) = (start_host(&path), UdpSocket::bind("127.0.0.1:0").unwrap());
    // More than a user may have at once.
    for _ in 0..12 {
        let mut attached = None;
        oncue_testing::wait_until("it has attached", || {
            attached = attach(&path, 0);
            attached.is_some()
        });
        let (socket, ..) = attached.unwrap();
        let [mut recalls] = os::receive_files(&socket).unwrap().map(UnixStream::from);
        for call in 0..200 {
            let (deadline_ns, payload) = (u64::MAX, &[0; 2000][..]);
            let outgoing = Outgoing {
                call,
                replicas: [silent.local_addr().unwrap()].into_iter().collect(),
                preferred: None,
                service: 1,
                method: 1,
                may_hedge: false,
                may_retry: true,
                content: Content {
                    is_write: false,
                    is_traced: false,
                    deadline_ns,
                    priority: 255,
                    payload,
                },
            };
            tell(&socket, &ToHost::Call(outgoing)).unwrap();
            // A service may repeat an ID.
            tell(&socket, &ToHost::Timer { call: call / 2, at_ns: u64::MAX }).unwrap();
        }
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        // The host's end closes with the tenancy, which every call and timer holds.
        recalls.set_read_timeout(Some(PATIENCE)).unwrap();
        assert_eq!(recalls.read(&mut [0]).ok(), Some(0), "the host still holds a dead process");
    }
}

#[test]
fn a_service_cannot_send_a_file_where_its_host_never_reads() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let (_host, (socket, ..)) = (start_host(&path), attach(&path, 0).unwrap());
    let [recalls] = os::receive_files(&socket).unwrap().map(UnixStream::from);
    let folder_file = std::fs::File::open(&folder).unwrap();
    assert!(os::send_files(&recalls, &[&folder_file]).is_err());
}

#[test]
fn a_stranger_cannot_keep_the_door_waiting() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let theirs = Attachable { users: vec!["54321".into()], ..Attachable::new("theirs") };
    let binding = Host::bind(config()).unwrap();
    let _host = binding.attachments(AttachConfig::new(&path, [theirs])).start().unwrap();
    let knock = || UnixStream::connect(&path).unwrap();
    for _ in 0..10 {
        let (file, _peer) = lingering();
        // They keep the door busy, so that the file is there before the door comes to it.
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..2000).for_each(|_| drop(knock())));
            }
            std::thread::sleep(PATIENCE / 10_000);
            let _ = os::send_files(&knock(), &[&file]);
            // The host may have no copy, and then this close is the one to wait.
            std::thread::spawn(move || drop(file));
        });
        let socket = knock();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        assert!(matches!(line::read(&socket, &mut Vec::new()), Ok(ToService::Refused { .. })));
    }
}

/// A pair takes files on every kernel, as the door's sockets do on an old one.
#[test]
fn a_socket_with_a_lingering_file_in_it_is_closed_without_a_wait() {
    let (ours, theirs) = UnixStream::pair().unwrap();
    let (file, mut peer) = lingering();
    os::send_files(&theirs, &[&file]).unwrap();
    drop(file);
    let since = Instant::now();
    os::discard(ours);
    assert!(since.elapsed() < PATIENCE);
    peer.set_read_timeout(Some(PATIENCE)).unwrap();
    std::io::copy(&mut peer, &mut std::io::sink()).expect("the file has been closed");
}

/// A core that touches a page while it is being punched out waits for the thread that punches.
#[test]
fn a_service_cannot_punch_holes_in_its_seats() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let _host = start_host(&path);
    for seals in [SealFlag::empty(), SealFlag::F_SEAL_SEAL] {
        let socket = UnixStream::connect(&path).unwrap();
        tell(&socket, &ToHost::Hello { version: VERSION, name: "impostor", methods: "" }).unwrap();
        let mut buffer = Vec::new();
        assert!(matches!(line::read(&socket, &mut buffer), Ok(ToService::Welcome(_))));
        let [memory, bays] = os::receive_files(&socket).unwrap();
        let [_recalls] = os::receive_files(&socket).unwrap();
        // It may try to keep the host from adding any seal.
        let _ = fcntl(&memory, FcntlArg::F_ADD_SEALS(seals));
        tell(&socket, &ToHost::Ready { started_at_ns: 0 }).unwrap();
        let is_in = matches!(line::read(&socket, &mut buffer), Ok(ToService::Attached));
        assert!(is_in || !seals.is_empty());
        let punch = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        assert!(!is_in || fallocate(&memory, punch, 0, 4096).is_err());
        assert!(fallocate(&bays, punch, 0, 4096).is_err());
    }
}

#[test]
fn neither_side_uses_a_socket_that_another_user_has_laid_in_an_open_folder() {
    if !oncue_testing::require(oncue_testing::Need::OtherUsers) {
        return;
    }
    let open = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&open, PermissionsExt::from_mode(0o1777)).unwrap();
    let (socket, folder) = (open.path().join("socket"), open.path().join("folder"));
    let poser = UnixListener::bind(&socket).unwrap();
    std::fs::create_dir(&folder).unwrap();
    [&socket, &folder].into_iter().for_each(|path| chown(path, Some(65534), None).unwrap());

    let attachments = AttachConfig::new(folder.join("socket"), [Attachable::new("ours")]);
    let refusal = Host::bind(config()).unwrap().attachments(attachments).start().err();
    assert!(refusal.is_some_and(|it| it.to_string().contains("belongs to user 65534")));

    let serving = std::thread::spawn(|| Attachment::to(socket).serve(Service::new("ours")));
    assert_eq!(poser.accept().unwrap().0.read(&mut [0]).unwrap(), 0, "it spoke to the poser");
    assert!(serving.join().unwrap().unwrap_err().to_string().contains("belongs to user 65534"));
}
