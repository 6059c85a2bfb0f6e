//! One machine's part of a load that several offer together.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{ServiceKind, Workload};

/// The top byte of a key's index says whose it is.
const KEY_INDEX_BITS: u32 = 24;
const BUILDERS_MAX: usize = 1 << (u32::BITS - KEY_INDEX_BITS);

/// One machine's part of a load. Each part has keys of its own, so that its machine knows every
/// write to them, and can check every answer without the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    /// From 0.
    pub index: usize,
    /// How many parts there are.
    pub count: usize,
}

impl Portion {
    /// All of it.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn first_key(self) -> usize {
        self.index << KEY_INDEX_BITS
    }
}

impl FromStr for Portion {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(index, count): (&str, &str)| index.parse().ok().zip(count.parse().ok());
        match text.split_once('/').and_then(parse) {
            Some((index, count)) if index < count && count <= BUILDERS_MAX => {
                Ok(Self { index, count })
            }
            _ => {
                Err(format!("write one of 0/4 to 3/4 for four machines, of {BUILDERS_MAX} at most"))
            }
        }
    }
}

impl Workload {
    /// Keeps that part of the pages and of the keys.
    pub fn take_portion(&mut self, portion: Portion) {
        self.portion = portion;
        self.seed = self.seed.wrapping_add(portion.index as u64);
        self.pages_per_server_per_second /= portion.count as f64;
        self.scale_keys(1.0 / portion.count as f64);
    }

    /// Multiplies each cache's number of keys.
    pub fn scale_keys(&mut self, factor: f64) {
        for service in &mut self.services {
            if let ServiceKind::Cache(cache) = &mut service.kind {
                cache.keys_per_server = (cache.keys_per_server as f64 * factor).ceil() as usize;
            }
        }
    }
}
