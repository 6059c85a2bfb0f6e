//! Reading many keys, where one refusal would fail them all.
//!
//! Servers refuse what cannot start within a millisecond, and a few hundred keys on a few servers
//! are a burst that long. A memcached client could only ask for all of them again, which makes the
//! same burst. So the gateway asks again for just those that were refused.

use std::time::{Duration, Instant};

use bytes::Bytes;
use oncue::Outcome;

/// They grow, so that a lasting overload is not made much worse.
const FIRST_PAUSES_MS: [u64; 11] = [0, 1, 1, 1, 2, 2, 4, 4, 8, 16, 32];
const LATER_PAUSES_MS: u64 = 64;

/// A round with less time than this would turn a `busy` into a `timeout`.
pub(crate) const ROUND_TIME_MIN: Duration = Duration::from_millis(2);

/// Starts `ask` on all the keys at once, and further rounds for as long as they can end by
/// `deadline`.
pub(crate) fn read_until<T, Round>(
    deadline: Instant,
    keys: Vec<Bytes>,
    ask: impl Fn(Vec<Bytes>) -> Round,
) -> impl Future<Output = Vec<Outcome<T>>>
where
    Round: Future<Output = Vec<Outcome<T>>>,
{
    let first_round = ask(keys.clone());
    async move {
        let mut outcomes = first_round.await;
        let pauses_ms = FIRST_PAUSES_MS.into_iter().chain(std::iter::repeat(LATER_PAUSES_MS));
        for pause in pauses_ms.map(Duration::from_millis) {
            let refused: Vec<_> =
                (0..keys.len()).filter(|&index| outcomes[index].is_busy()).collect();
            if refused.is_empty() || Instant::now() + pause + ROUND_TIME_MIN > deadline {
                break;
            }
            tokio::time::sleep(pause).await;
            let round = ask(refused.iter().map(|&index| keys[index].clone()).collect()).await;
            for (index, outcome) in refused.into_iter().zip(round) {
                outcomes[index] = outcome;
            }
        }
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Each key is refused as many times as it is long. Returns the size of each round, and which
    /// keys were answered in the end.
    fn run(patience: Duration, keys: &[&'static str]) -> (Vec<usize>, Vec<bool>) {
        let rounds = RefCell::new(Vec::new());
        let ask = |keys: Vec<Bytes>| {
            let earlier = rounds.borrow().len();
            rounds.borrow_mut().push(keys.len());
            let outcome = |key: &Bytes| {
                if key.len() > earlier {
                    Outcome::Busy(oncue::Refusal::Deadline)
                } else {
                    Outcome::Response(Ok(()))
                }
            };
            std::future::ready(keys.iter().map(outcome).collect())
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let keys = keys.iter().map(|&key| key.into()).collect();
        let outcomes = runtime.block_on(read_until(Instant::now() + patience, keys, ask));
        (rounds.take(), outcomes.iter().map(|outcome| !outcome.is_busy()).collect())
    }

    #[test]
    fn only_refused_keys_are_asked_for_again_and_until_the_deadline() {
        let hour = Duration::from_secs(3600);
        assert_eq!(run(hour, &["xx", "", "x"]), (vec![3, 2, 1], vec![true; 3]));
        assert_eq!(run(hour, &["xxxxxxxxxxxxxxxx"]), (vec![1; 17], vec![true]));
        assert_eq!(run(Duration::ZERO, &["x", ""]), (vec![2], vec![false, true]));
    }
}
