//! What each form of `stats` shows.

use oncue_cache::VALUE_BYTES_MAX;

use super::{levels, unix_time};
use crate::Shared;
use crate::reply::VERSION;

/// What follows `stats`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    /// Nothing.
    General,
    /// `settings`.
    Settings,
    /// `slabs`.
    Slabs,
    /// `sizes`.
    Sizes,
    /// `items`, `conns` or `extstore`, whose lists are empty.
    Empty,
}

impl Topic {
    pub(crate) fn named(word: &[u8]) -> Option<Self> {
        match word {
            b"" => Some(Self::General),
            b"settings" => Some(Self::Settings),
            b"slabs" => Some(Self::Slabs),
            b"sizes" => Some(Self::Sizes),
            b"items" | b"conns" | b"extstore" => Some(Self::Empty),
            _ => None,
        }
    }

    /// A figure that a gateway cannot know, such as the number of keys, is left out.
    pub(crate) fn ask(self, shared: &Shared) -> Vec<(&'static str, String)> {
        let yes_if = |is_so: bool| if is_so { "yes" } else { "no" }.to_string();
        match self {
            Self::General => {
                let facts = [
                    ("pid", std::process::id().into()),
                    ("uptime", shared.stats.started.elapsed().as_secs()),
                    ("time", unix_time().as_secs()),
                    ("pointer_size", usize::BITS.into()),
                    ("threads", shared.threads as u64),
                    ("accepting_conns", (!shared.is_stopping()).into()),
                ];
                let facts =
                    facts.into_iter().chain((!shared.is_volatile).then_some(("evictions", 0)));
                let figures = levels(shared).into_iter().chain(shared.stats.counts());
                let numbers = facts.chain(figures.map(|(name, _, it)| (name, it)));
                let numbers = numbers.map(|(name, value)| (name, value.to_string()));
                [("version", VERSION.into())].into_iter().chain(numbers).collect()
            }
            Self::Settings => vec![
                ("maxconns", shared.connections_max.to_string()),
                ("num_threads", shared.threads.to_string()),
                ("item_size_max", VALUE_BYTES_MAX.to_string()),
                ("evictions", if shared.is_volatile { "on" } else { "off" }.into()),
                ("cas_enabled", yes_if(true)),
                ("binding_protocol", "auto-negotiate".into()),
                ("auth_enabled_sasl", yes_if(false)),
                ("flush_enabled", yes_if(!shared.refuses_flush_all)),
                ("ssl_enabled", yes_if(shared.tls.is_some())),
                ("lru_crawler", yes_if(false)),
                ("timeout_ms", shared.timeout.as_millis().to_string()),
                ("get_keys_max", shared.keys_max().to_string()),
            ],
            Self::Slabs => vec![("active_slabs", "0".into()), ("total_malloced", "0".into())],
            Self::Sizes => vec![("sizes_status", "disabled".into())],
            Self::Empty => Vec::new(),
        }
    }
}
