//! What other users can do to the files of this one.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::time::{Duration, Instant};

use oncue_files::{
    Turn, check_way, check_whole_way, claim_folder, create, open_lock, open_secret, replace,
    replace_for_owner, replace_private, replace_shared,
};
use oncue_testing::{Need, require};
use tempfile::tempdir;

const STRANGER: u32 = 65534;

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

fn give_away(path: &Path) {
    lchown(path, Some(STRANGER), None).unwrap();
}

#[track_caller]
fn assert_advises<T: std::fmt::Debug>(result: io::Result<T>, command: &str) {
    let text = result.unwrap_err().to_string();
    assert!(text.contains(command), "{text}");
}

#[test]
fn whatever_is_made_is_closed_to_others() {
    let outer = tempdir().unwrap();
    let at = |name| outer.path().join(name);
    claim_folder(&at("new/data")).unwrap();
    open_lock(&at("lock")).unwrap();
    create(&at("result")).unwrap();
    replace(&at("map"), |_| Ok(())).unwrap();
    let modes = ["new", "new/data", "lock", "result", "map"].map(|name| mode(&at(name)));
    assert_eq!(modes, [0o700, 0o700, 0o600, 0o600, 0o600]);

    // Its owner may share a map.
    chmod(&at("map"), 0o646);
    replace(&at("map"), |_| Ok(())).unwrap();
    assert_eq!(mode(&at("map")), 0o644);
}

#[test]
fn a_secret_may_be_read_by_its_group_and_stays_so() {
    let folder = tempdir().unwrap();
    let secret = folder.path().join("secret");
    create(&secret).unwrap();
    for open in [0o644, 0o604, 0o660] {
        chmod(&secret, open);
        assert_advises(open_secret(&secret), "chmod 600");
    }
    chmod(&secret, 0o440);
    open_secret(&secret).unwrap();
    replace_private(&secret, |_| Ok(())).unwrap();
    assert_eq!(mode(&secret), 0o640);
}

#[test]
fn an_open_folder_or_lock_is_closed_and_a_folder_that_anyone_can_write_is_refused() {
    let folder = tempdir().unwrap();
    let (folder, lock) = (folder.path(), folder.path().join("lock"));
    fs::write(&lock, "").unwrap();
    chmod(&lock, 0o644);
    chmod(folder, 0o775);
    claim_folder(folder).and(open_lock(&lock)).unwrap();
    assert_eq!((mode(folder), mode(&lock)), (0o700, 0o600));
    chmod(folder, 0o1777);
    assert_advises(claim_folder(folder), "chmod 700");
    assert_eq!(mode(folder), 0o1777);
}

#[test]
fn nothing_is_emptied_through_a_link() {
    let folder = tempdir().unwrap();
    let (precious, link) = (folder.path().join("precious"), folder.path().join("link"));
    fs::write(&precious, "kept").unwrap();
    for make in [|to, at| symlink(to, at), |to, at| fs::hard_link(to, at)] {
        make(&precious, &link).unwrap();
        assert_advises(open_lock(&link), "rm ");
        create(&link).unwrap().write_all(b"new").unwrap();
        assert_eq!(fs::read(&precious).unwrap(), b"kept");
        fs::remove_file(&link).unwrap();
    }
    create(Path::new("/dev/null")).unwrap().write_all(b"gone").unwrap();
}

#[test]
fn what_another_user_has_laid_in_an_open_folder_is_refused() {
    if !require(Need::OtherUsers) {
        return;
    }
    let outer = tempdir().unwrap();
    let at = |name| outer.path().join(name);
    chmod(outer.path(), 0o1777);
    for name in ["theirs", "ours"] {
        fs::create_dir(at(name)).unwrap();
    }
    chmod(&at("ours"), 0o755);
    symlink("ours", at("their-link")).unwrap();
    symlink("theirs", at("our-link")).unwrap();
    create(&at("file")).and(create(&at("theirs/secret"))).unwrap();
    ["theirs", "their-link", "file"].into_iter().for_each(|name| give_away(&at(name)));

    for name in ["theirs", "theirs/inner", "their-link", "our-link/inner"] {
        assert_advises(claim_folder(&at(name)), "chown");
    }
    assert_eq!(mode(&at("ours")), 0o755);
    for name in ["file", "theirs/secret"] {
        assert_advises(open_secret(&at(name)), "chown");
        assert_advises(open_lock(&at(name)), "chown");
        assert_advises(create(&at(name)), "chown");
        assert_advises(replace_private(&at(name), |_| Ok(())), "chown");
    }
    fs::rename(at("file"), at("ours/file")).unwrap();
    assert_advises(claim_folder(&at("ours")), "chown");
}

#[test]
fn root_looks_after_the_files_of_a_servers_user() {
    if !require(Need::OtherUsers) {
        return;
    }
    let etc = tempdir().unwrap();
    let folder = tempfile::tempdir_in(&etc).unwrap();
    let [secret, lock] = ["secret", "lock"].map(|name| folder.path().join(name));
    chmod(folder.path(), 0o755);
    create(&secret).unwrap();
    give_away(&secret);
    replace_private(&secret, |_| Ok(())).unwrap();
    assert_eq!(open_secret(&secret).unwrap().metadata().unwrap().uid(), STRANGER);

    give_away(folder.path());
    assert_advises(open_secret(&secret), "chown");
    assert_advises(claim_folder(folder.path()), "chown");
    open_lock(&lock).unwrap();
    assert_eq!(open_lock(&lock).unwrap().metadata().unwrap().uid(), STRANGER);
}

/// Another user can move a folder of theirs aside for the check, and back for what follows it.
#[test]
fn a_step_that_is_missing_from_an_open_folder_does_not_pass() {
    let outer = tempdir().unwrap();
    let at = |name| outer.path().join(name);
    chmod(outer.path(), 0o1777);
    symlink("aside", at("link")).unwrap();
    for step in [at("aside"), at("link")] {
        check_way(&step).unwrap();
        assert_eq!(check_whole_way(&step).unwrap_err().kind(), io::ErrorKind::NotFound);
        assert_eq!(check_way(&step.join("file")).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
    claim_folder(&at("aside/data")).unwrap();
}

#[test]
fn a_change_through_a_link_reaches_all_who_read_the_file() {
    let folder = tempdir().unwrap();
    let at = |name| folder.path().join(name);
    fs::create_dir(at("etc")).unwrap();
    symlink("../middle", at("etc/link")).unwrap();
    symlink(at("shared"), at("middle")).unwrap();
    for text in ["made", "replaced"] {
        replace_private(&at("etc/link"), |file| file.write_all(text.as_bytes())).unwrap();
        assert_eq!(fs::read_to_string(at("shared")).unwrap(), text);
    }
    let begin = |name| Turn::begin(&at(name), Duration::ZERO, Instant::now()).unwrap();
    let (loser, winner) = (begin("shared"), begin("etc/link"));
    assert!(winner.finish(b"changed").unwrap() && !loser.finish(b"lost").unwrap());
    assert_eq!(fs::read_to_string(at("shared")).unwrap(), "changed");
    assert!(at("etc/link").is_symlink() && at("middle").is_symlink());

    UnixListener::bind(at("socket")).unwrap();
    for (target, link) in [("socket", "odd"), ("loop", "loop")] {
        symlink(target, at(link)).unwrap();
        assert_advises(replace(&at(link), |_| Ok(())), "name another path");
    }
}

#[test]
fn another_users_link_leads_a_change_only_to_that_users_file() {
    if !require(Need::OtherUsers) {
        return;
    }
    let folder = tempdir().unwrap();
    let at = |name| folder.path().join(name);
    symlink("file", at("link")).unwrap();
    give_away(&at("link"));
    assert_advises(replace(&at("link"), |_| Ok(())), "chown");
    fs::write(at("file"), "ours").unwrap();
    assert_advises(replace(&at("link"), |_| Ok(())), "chown");
    give_away(&at("file"));
    replace(&at("link"), |file| file.write_all(b"theirs")).unwrap();
    assert_eq!(fs::read_to_string(at("file")).unwrap(), "theirs");
}

#[test]
fn a_named_file_spares_its_neighbour_and_refuses_a_second_writer() {
    let folder = tempdir().unwrap();
    let (path, neighbour) = (folder.path().join("notes"), folder.path().join("notes.new"));
    fs::write(&neighbour, "the user's").unwrap();
    replace_shared(&path, |_| Ok(())).and(replace_private(&path, |_| Ok(()))).unwrap();
    let first = |file: &mut fs::File| {
        assert_advises(replace_for_owner(&path, |it| it.write_all(b"second")), "wait");
        file.write_all(b"first")
    };
    replace_for_owner(&path, first).unwrap();
    assert_eq!(
        [path, neighbour].map(|it| fs::read_to_string(it).unwrap()),
        ["first", "the user's"]
    );
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
}

#[test]
fn a_file_keeps_its_access_list_and_gains_none_from_its_folder() {
    let folder = tempdir().unwrap();
    let [listed, plain] = ["listed", "plain"].map(|name| folder.path().join(name));
    create(&listed).and(create(&plain)).unwrap();
    chmod(&plain, 0o640);
    // The version, and then the owner, one more reader, the group, the mask and the others.
    let words = [2, 0x6_0001, !0, 0x4_0002, STRANGER, 0x4, !0, 0x4_0010, !0, 0x20, !0];
    let (list, flags) = (words.map(u32::to_le_bytes).concat(), rustix::fs::XattrFlags::empty());
    rustix::fs::setxattr(&listed, "system.posix_acl_access", &list, flags).unwrap();
    let list_of = |path: &Path| {
        let mut bytes = [0; 64];
        let length = rustix::fs::getxattr(path, "system.posix_acl_access", &mut bytes).ok()?;
        Some(bytes[..length].to_vec())
    };
    replace_private(&listed, |_| Ok(())).unwrap();
    assert!(Turn::begin(&listed, Duration::ZERO, Instant::now()).unwrap().finish(b"").unwrap());
    rustix::fs::setxattr(folder.path(), "system.posix_acl_default", &list, flags).unwrap();
    replace_private(&plain, |_| Ok(())).unwrap();
    assert_eq!((list_of(&listed), list_of(&plain), mode(&plain)), (Some(list), None, 0o640));
}

/// Runs `work` as the user and the group that have this number.
fn as_user<T: Send>(id: u32, work: impl FnOnce() -> T + Send) -> T {
    let become_and_work = || {
        rustix::thread::set_thread_gid(rustix::thread::Gid::from_raw(id)).unwrap();
        rustix::thread::set_thread_uid(rustix::thread::Uid::from_raw(id)).unwrap();
        work()
    };
    std::thread::scope(|scope| scope.spawn(become_and_work).join().unwrap())
}

#[test]
fn a_file_keeps_a_reading_group_that_its_writer_is_not_in() {
    if !require(Need::OtherUsers) {
        return;
    }
    let folder = tempdir().unwrap();
    let (path, [reader, outsider]) = (folder.path().join("map"), [STRANGER - 1, STRANGER - 2]);
    create(&path).and_then(|_| lchown(&path, Some(STRANGER), Some(reader))).unwrap();
    chmod(&path, 0o640);
    chmod(folder.path(), 0o755);
    give_away(folder.path());
    for _ in 0..2 {
        as_user(STRANGER, || replace_shared(&path, |_| Ok(()))).unwrap();
        let can_read = |id| as_user(id, || fs::read(&path).is_ok());
        assert_eq!([STRANGER, reader, outsider].map(can_read), [true, true, false]);
    }
}
