//! A session's position, as a token to hand to another.

use std::fmt;
use std::str::FromStr;

use oncue_store::Seen;

use crate::Error;

/// Everything that a session has read or saved. A session that [observes](crate::Session::observe)
/// it reads nothing older. As text it looks like `profiles@0:1812.9f3b,3:77.c05d`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    pub(super) cache: String,
    /// The shards that the session has used, how far each had come, and in which log.
    pub(super) shards: Vec<(usize, Seen)>,
}

impl Position {
    pub(crate) fn of_shard(&self, shard: usize) -> Seen {
        self.shards.iter().filter(|it| it.0 == shard).map(|it| it.1).max().unwrap_or_default()
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |(shard, Seen { position, fingerprint }): &_| {
            format!("{shard}:{position}.{fingerprint:x}")
        };
        let shards: Vec<_> = self.shards.iter().map(show).collect();
        write!(formatter, "{}@{}", self.cache, shards.join(","))
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let shard = |text: &str| {
            let (shard, seen) = text.split_once(':')?;
            let (position, fingerprint) = seen.split_once('.').unwrap_or((seen, "0"));
            let fingerprint = u64::from_str_radix(fingerprint, 16).ok()?;
            Some((shard.parse().ok()?, Seen { position: position.parse().ok()?, fingerprint }))
        };
        let position = text.rsplit_once('@').and_then(|(cache, shards)| {
            let shards = shards.split_terminator(',').map(shard).collect::<Option<_>>()?;
            Some(Self { cache: cache.into(), shards })
        });
        position.ok_or_else(|| {
            Error::Invalid(format!(
                "{text:?} is not a position; pass one on just as it was printed"
            ))
        })
    }
}
