//! The fields that release 0.2.0 lacks, although it has the same format.
//!
//! That release passes over an unknown field in etcd, but refuses one in a file, and a cluster must
//! be able to go back to it. So a file has these in comments. Whoever rewrites the map without them
//! drops them, and each must be safe to lose.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What each of their lines begins with.
const PREFIX: &str = "#| ";

/// The part of a map that a file has in comments. Commands and stewards keep it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Addenda {
    /// [Drawn](super::ShardMap::stamp_panel) whenever the recorders change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) panel_stamp: Option<u64>,
    /// By name, the server that an operator has chosen to replace each of these. The old one keeps
    /// its duties until the cluster can do without it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub heirs: BTreeMap<String, String>,
}

impl Addenda {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Takes them from a map's file.
    pub(super) fn from_comments(file: &str) -> Result<Self, String> {
        let lines = Vec::from_iter(file.lines().filter_map(|line| line.strip_prefix(PREFIX)));
        toml::from_str(&lines.join("\n"))
            .map_err(|_| format!("the lines that begin with `{PREFIX}` are wrong; undo your edit"))
    }

    pub(super) fn to_comments(&self) -> String {
        let text = toml::to_string(self).expect("it has only names, and a number of 63 bits");
        text.lines().filter(|it| !it.is_empty()).map(|line| format!("{PREFIX}{line}\n")).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::{ServerEntry, ShardMap};

    #[test]
    fn a_file_keeps_them_where_release_0_2_0_does_not_look() {
        let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
        let plain = ShardMap::spread((0..4).map(server).collect(), &["a"], 4);
        let mut map = plain.clone();
        map.addenda.panel_stamp = Some(u64::MAX >> 1);
        map.addenda.heirs.insert("s0".into(), "s3".into());
        let text = map.to_toml().unwrap();
        assert_eq!(ShardMap::parse(&text.replace('\n', "\r\n"), "it").unwrap(), map);
        let fields = |text: &str| text.parse::<toml::Table>().unwrap();
        assert_eq!(fields(&text), fields(&plain.to_toml().unwrap()));
        assert!(plain.is_stripped_copy_of(&map) && !map.is_stripped_copy_of(&plain));
    }
}
