//! A sink for one call or timer.

use std::sync::Arc;

use oncue::{Buffer, Outcome, Sink};
use oncue_sync::plain::Mutex;

pub(super) fn once(then: impl FnOnce(Outcome<Buffer>) + Send + 'static) -> Arc<dyn Sink> {
    Arc::new(Once(Mutex::new(Some(then))))
}

struct Once<F>(Mutex<Option<F>>);

impl<F: FnOnce(Outcome<Buffer>) + Send> Sink for Once<F> {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let then = self.0.lock().take().expect("a call ends once");
        then(outcome);
    }
}
