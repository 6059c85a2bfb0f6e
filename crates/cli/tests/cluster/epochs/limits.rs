//! Where the guards outside a shard end: the contracts of the table of faults in
//! `docs/promises.md`, and the losses that are trade-offs.

use nix::sys::signal::Signal::SIGKILL;
use oncue_rig::DiskState::{self, Empty, Kept, Old};
use oncue_testing::{Need, require};

use super::Story;
use super::recorded::{BEHIND, ONE_SHARD, cut_power};

const THREE_AND_ETCD: [&str; 3] = ["--shards", "1", "--etcd"];

/// One server is `dead` while those before it save writes, and then all of those have bad
/// `disks`. One more server, if the cluster has it, runs throughout.
fn lose_every_other_trace(dead: usize, disks: [DiskState; 3], has_one_more: bool) {
    let servers = (dead + 1 + usize::from(has_one_more)).to_string();
    let mut story = Story::begin_with(&["--shards", "1", "--servers", &servers], "copied");
    story.stop(dead, SIGKILL);
    story.copy_pair();
    if has_one_more {
        story.save_until_recorded_by(dead + 1, "later");
        cut_power(&mut story, disks);
        story.await_page(0, BEHIND);
        story.assert_stands_still();
    } else {
        let copied = story.saved.clone();
        story.save("k", "later");
        cut_power(&mut story, disks);
        // The disks are as after a power cut at the time of the copies, which stops no shard.
        story.saved = copied;
        story.assert_all_are_read();
    }
}

#[test]
fn two_bad_disks_of_three_serve_what_their_copies_had_and_a_fourth_server_stops_them() {
    for disks in [[Old, Old, Kept], [Old, Empty, Kept]] {
        [false, true].into_iter().for_each(|more| lose_every_other_trace(2, disks, more));
    }
}

#[test]
fn three_bad_disks_of_four_serve_what_their_copies_had_and_a_fifth_server_stops_them() {
    [false, true].into_iter().for_each(|more| lose_every_other_trace(3, [Old, Old, Empty], more));
}

#[test]
fn among_three_servers_an_overruled_pair_serves_until_it_is_told_and_its_writes_are_kept() {
    let mut story = Story::begin("first");
    story.copy_file();
    let _stand_in = story.overrule_pair();
    // To the pair, s2 has only died.
    let true_values = story.saved.clone();
    story.save("k", "overruled");
    story.saved = true_values;
    story.restart(0, Kept);
    story.await_ready(0);
    story.assert_all_are_read();
    let export = story.export_with_last_write(0);
    assert!((0..20).all(|key| export.contains(&format!("\noverruled-{key}\r"))));
}

#[test]
#[ignore = "known bug: a-pair-that-reaches-nobody-serves-on"]
fn among_three_servers_an_overruled_pair_that_is_cut_off_from_etcd_stops() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::begin_with(&THREE_AND_ETCD, "first");
    let _others = (story.continue_etcd_elsewhere(), story.overrule_pair());
    story.assert_pair_has_stopped();
}

#[test]
#[ignore = "known bug: three-servers-forget-what-only-two-knew"]
fn among_three_servers_two_old_disks_undo_no_write_of_an_outage_of_etcd() {
    if !require(Need::Etcd) {
        return;
    }
    let mut story = Story::begin_with(&THREE_AND_ETCD, "first");
    story.kill_etcd();
    story.stop(2, SIGKILL);
    story.copy_pair();
    story.save("k", "second");
    (0..2).for_each(|server| story.stop(server, SIGKILL));
    let _etcd = story.start_first_etcd();
    story.assert_old_disks_do_no_harm();
}

#[test]
#[ignore = "known bug, at times: three-servers-forget-what-only-two-knew"]
fn two_old_disks_undo_no_write_that_was_saved_just_after_the_recorder_died() {
    let mut story = Story::begin_with(&ONE_SHARD, "first");
    story.stop(2, SIGKILL);
    story.save("k", "first");
    story.copy_pair();
    story.stop(3, SIGKILL);
    story.offer_write();
    story.assert_old_disks_do_no_harm();
}
