//! etcd's word to a pair of replicas that nobody has overruled it.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use oncue_cache::ShardMap;

use super::MapSource;
use crate::Error;

const PAUSE: Duration = Duration::from_millis(200);

impl MapSource {
    /// Keeps calling `renew` with a way to read the map from etcd, which it should pass to
    /// [`Server::renew_warrants`](oncue_cache::Server::renew_warrants) of the server `name`. Its
    /// thread lasts as long as the process. It does nothing unless the map lives in etcd.
    pub fn keep_warranting(
        &self,
        name: String,
        renew: impl Fn(&dyn Fn() -> Option<Arc<ShardMap>>) + Send + 'static,
    ) -> Result<(), Error> {
        if self.0.etcd.is_none() {
            return Ok(());
        }
        let source = self.clone();
        crate::spawn("map-warrants", move || {
            let is_in_place = source.place_of(name);
            let read = || source.read_home().ok().flatten().filter(|map| is_in_place(map));
            loop {
                sleep(PAUSE);
                renew(&read);
            }
        })
    }

    /// Tells whether a later map still means this process by the server `name`, and not one that
    /// has replaced it at another address.
    pub(super) fn place_of(&self, name: String) -> impl Fn(&ShardMap) -> bool + Send + use<> {
        // The stewards may have yet to note where it has started.
        let started_at = self.own_address(&name).ok();
        let address_in =
            move |map: &ShardMap| map.server_index(&name).ok().map(|it| map.servers[it].address);
        let own = [address_in(&self.latest()), started_at];
        move |map| own.contains(&address_in(map))
    }

    /// The map as etcd has it now. One that is empty or behind says nothing.
    fn read_home(&self) -> Result<Option<Arc<ShardMap>>, Error> {
        let Some(etcd) = &self.0.etcd else { return Ok(None) };
        let stored = self.ask(etcd)?;
        let is_current = stored.moved_to().is_none() && self.etcd_lag().is_none();
        Ok(stored.map().filter(|_| is_current).cloned())
    }
}
