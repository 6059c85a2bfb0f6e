//! The link's budget, under many schedules: `cargo xtask interleavings`.

use oncue_sync::explore::{schedules, scope};

use super::Downlink;
use crate::{Settings, Time};

#[test]
fn races_overcommit_by_a_window_a_lane_and_lose_no_credit() {
    schedules(|| {
        let link = &Downlink::new(&Settings::default(), 3);
        let (now, window) = (Time::ZERO, link.window_bytes());
        let mut full = 0;
        while link.has_room(now, window) {
            link.exchange(0, window);
            full += window;
        }
        link.exchange(window, 0);
        let grant_and_receive = |lane| {
            if link.bid(now, lane, 0, window) {
                link.exchange(0, window);
                assert!(link.granted_bytes() <= full + 2 * window);
                link.exchange(window, 0);
            }
        };
        scope(|scope| (0..3).for_each(|lane| drop(scope.spawn(move || grant_and_receive(lane)))));
        assert_eq!(link.granted_bytes(), full - window);
    });
}

#[test]
fn every_grant_takes_its_time_on_the_link() {
    schedules(|| {
        let settings = Settings::default();
        let link = &Downlink::new(&settings, 2);
        let window = link.window_bytes();
        scope(|scope| (0..2).for_each(|_| drop(scope.spawn(|| link.book(Time::ZERO, window)))));
        let has_room_after =
            |bytes| link.has_room(Time::ZERO + settings.transfer_time(bytes), window);
        assert!(!has_room_after(window / 2) && has_room_after(2 * window));
    });
}

#[test]
fn a_lane_that_withdraws_leaves_the_bids_of_others() {
    schedules(|| {
        let link = &Downlink::new(&Settings::default(), 3);
        let (now, window) = (Time::ZERO, link.window_bytes());
        while link.has_room(now, window) {
            link.exchange(0, window);
        }
        assert!(!link.bid(now, 0, 0, window));
        scope(|scope| {
            scope.spawn(|| link.withdraw(0));
            scope.spawn(|| assert!(!link.bid(now, 1, 1, window)));
        });
        link.exchange(window, 0);
        assert!(!link.bid(now, 2, 2, window), "it passed a better bid");
        assert!(link.bid(now, 1, 1, window), "it waits for a bid that was withdrawn");
    });
}
