//! One timer for all of a cache's sessions, which has each look at its attempts for the first time.
//!
//! Most sessions make one write now and then, and that has ended by its first look. A timer of its
//! own would be a sixth of the client's work on it. See journal/many-writes.md.

use std::mem::{replace, take};
use std::sync::{Arc, Weak};

use oncue::Client;
use oncue_store::link::TICK;
use oncue_sync::plain::Mutex;

use super::once::once;

pub(super) trait Looks: Send + Sync {
    fn look(self: Arc<Self>);
}

/// The caller lists a session again only after its look, which bounds the lists.
#[derive(Default)]
pub(super) struct FirstLooks(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    /// Those that look when the timer next rings, and those that do the time after.
    due: Vec<Weak<dyn Looks>>,
    new: Vec<Weak<dyn Looks>>,
    has_timer: bool,
}

impl FirstLooks {
    /// Has the session look after one or two [`TICK`]s, or sooner if the timer's host stops.
    pub(super) fn add(self: &Arc<Self>, session: Weak<dyn Looks>, client: &Client) {
        let mut lists = self.0.lock();
        if replace(&mut lists.has_timer, true) {
            return lists.new.push(session);
        }
        lists.due.push(session);
        drop(lists);
        self.set_timer(client);
    }

    fn set_timer(self: &Arc<Self>, client: &Client) {
        let (this, same_client) = (Arc::clone(self), client.clone());
        let ring = once(move |_| this.ring(&same_client));
        if !client.start_timer(oncue::now() + TICK, ring, 0) {
            let Lists { due, new, .. } = take(&mut *self.0.lock());
            look(due.into_iter().chain(new));
        }
    }

    fn ring(self: &Arc<Self>, client: &Client) {
        let mut lists = self.0.lock();
        let new = take(&mut lists.new);
        let (has_more, due) = (!new.is_empty(), replace(&mut lists.due, new));
        lists.has_timer = has_more;
        drop(lists);
        if has_more {
            self.set_timer(client);
        }
        look(due);
    }
}

fn look(sessions: impl IntoIterator<Item = Weak<dyn Looks>>) {
    sessions.into_iter().filter_map(|it| it.upgrade()).for_each(Looks::look);
}

#[cfg(all(test, not(shuttle)))]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use oncue::{Config, Cores, Host};
    use oncue_testing::wait_until;

    use super::*;

    impl Looks for AtomicUsize {
        fn look(self: Arc<Self>) {
            self.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn each_session_looks_once_although_the_host_that_keeps_the_timer_stops() {
        let start = || {
            let config = Config::new(([127, 0, 0, 1], 0).into());
            Host::bind(Config { cores: Cores::Floating(1), ..config }).unwrap().start().unwrap()
        };
        let (first, second) = (start(), start());
        let (looks, count) = (Arc::<FirstLooks>::default(), Arc::new(AtomicUsize::new(0)));
        let add =
            |client: &Client| (0..100).for_each(|_| looks.add(Arc::downgrade(&count) as _, client));
        let stopped = first.client();
        add(&stopped);
        add(&second.client());
        drop(first);
        add(&stopped);
        add(&second.client());
        wait_until("all have looked", || count.load(SeqCst) == 400);
        wait_until("the timer has ended", || !looks.0.lock().has_timer);
    }
}
