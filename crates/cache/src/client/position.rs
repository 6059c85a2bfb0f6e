//! A session's position, as a token to hand to another.

use std::fmt;
use std::str::FromStr;

use crate::Error;

/// Everything that a session has read or saved. A session that [observes](crate::Session::observe)
/// it reads nothing older. As text it looks like `profiles@0:1812,3:77`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    pub(super) cache: String,
    /// The shards that the session has used, and how far each had come.
    pub(super) shards: Vec<(usize, u64)>,
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shards: Vec<_> =
            self.shards.iter().map(|(shard, at)| format!("{shard}:{at}")).collect();
        write!(formatter, "{}@{}", self.cache, shards.join(","))
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let shard = |text: &str| {
            let (shard, position) = text.split_once(':')?;
            Some((shard.parse().ok()?, position.parse().ok()?))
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
