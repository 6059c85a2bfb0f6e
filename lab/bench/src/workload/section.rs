//! Reads typed values out of one TOML table, with errors that name the key and its line.

use std::ops::RangeInclusive;

use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::Distribution;

/// What is wrong with a workload file, and where.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct WorkloadError {
    /// Counted from 1.
    pub line: usize,
    /// Names the key, and says what it may be.
    pub problem: String,
}

impl WorkloadError {
    pub(super) fn at_offset(text: &str, offset: usize, problem: String) -> Self {
        let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        Self { line, problem }
    }
}

pub(super) type Result<T> = std::result::Result<T, WorkloadError>;

/// One table of the file.
pub(super) struct Section<'a> {
    text: &'a str,
    offset: usize,
    table: &'a DeTable<'a>,
}

/// One key of a [`Section`], with its value.
pub(super) struct Entry<'a> {
    text: &'a str,
    key: &'a str,
    value: &'a Spanned<DeValue<'a>>,
}

impl<'a> Section<'a> {
    pub(super) fn root(text: &'a str, table: &'a DeTable<'a>) -> Self {
        Self { text, offset: 0, table }
    }

    /// Call this first, so that a misspelt key is reported as itself and not as a missing one.
    pub(super) fn allow_only(&self, keys: &[&str]) -> Result<()> {
        let unknown = self.table.keys().filter(|key| !keys.contains(&key.get_ref().as_ref()));
        let Some(key) = unknown.min_by_key(|key| key.span().start) else { return Ok(()) };
        let problem =
            format!("unknown key `{}`; the keys here are {}", key.get_ref(), keys.join(", "));
        Err(WorkloadError::at_offset(self.text, key.span().start, problem))
    }

    pub(super) fn get(&self, key: &'a str) -> Result<Entry<'a>> {
        let missing = || format!("this table needs the key `{key}`");
        match self.table.get(key) {
            Some(value) => Ok(Entry { text: self.text, key, value }),
            None => Err(WorkloadError::at_offset(self.text, self.offset, missing())),
        }
    }

    pub(super) fn optional<T>(
        &self,
        key: &'a str,
        read: impl FnOnce(Entry<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        self.get(key).ok().map(read).transpose()
    }

    pub(super) fn number(&self, key: &'a str, range: RangeInclusive<f64>) -> Result<Option<f64>> {
        self.optional(key, |entry| entry.number(range))
    }

    pub(super) fn count(
        &self,
        key: &'a str,
        range: RangeInclusive<usize>,
    ) -> Result<Option<usize>> {
        self.optional(key, |entry| entry.count(range))
    }
}

impl<'a> Entry<'a> {
    pub(super) fn error(&self, rule: impl std::fmt::Display) -> WorkloadError {
        let problem = format!("`{}` {rule}", self.key);
        WorkloadError::at_offset(self.text, self.value.span().start, problem)
    }

    pub(super) fn number(&self, range: RangeInclusive<f64>) -> Result<f64> {
        let number = match self.value.get_ref() {
            DeValue::Float(float) => float.as_str().parse().ok(),
            _ => self.whole().map(|whole| whole as f64),
        };
        number.filter(|number| range.contains(number)).ok_or_else(|| {
            self.error(format_args!("must be a number from {} to {}", range.start(), range.end()))
        })
    }

    pub(super) fn count(&self, range: RangeInclusive<usize>) -> Result<usize> {
        self.whole().filter(|count| range.contains(count)).ok_or_else(|| {
            let (least, most) = range.into_inner();
            self.error(format_args!("must be a whole number from {least} to {most}"))
        })
    }

    fn whole(&self) -> Option<usize> {
        let integer = self.value.get_ref().as_integer()?;
        usize::from_str_radix(integer.as_str(), integer.radix()).ok()
    }

    pub(super) fn flag(&self) -> Result<bool> {
        self.value.get_ref().as_bool().ok_or_else(|| self.error("must be true or false"))
    }

    pub(super) fn text(&self) -> Result<&'a str> {
        self.value.get_ref().as_str().ok_or_else(|| self.error("must be text in quotes"))
    }

    pub(super) fn choice<T>(&self, choices: impl IntoIterator<Item = (&'a str, T)>) -> Result<T> {
        let given = self.text()?;
        let mut names = Vec::new();
        for (name, choice) in choices {
            if name == given {
                return Ok(choice);
            }
            names.push(name);
        }
        Err(self.error(format_args!("is {given:?}, but must be one of {names:?}")))
    }

    pub(super) fn distribution(&self, most: f64) -> Result<Distribution> {
        let Some(rows) = self.elements() else {
            return Ok(Distribution::constant(self.number(0.0..=most)?));
        };
        let points = rows.iter().map(|row| match row.elements().as_deref() {
            Some([quantile, value]) => Ok((quantile.number(0.0..=1.0)?, value.number(0.0..=most)?)),
            _ => Err(row.error("must be a number, or a list of [quantile, value] pairs")),
        });
        Distribution::from_points(points.collect::<Result<_>>()?).map_err(|rule| self.error(rule))
    }

    pub(super) fn section(&self) -> Result<Section<'a>> {
        let table = self.value.get_ref().as_table().ok_or_else(|| self.error("must be a table"))?;
        Ok(Section { text: self.text, offset: self.value.span().start, table })
    }

    pub(super) fn sections(&self) -> Result<Vec<Section<'a>>> {
        let misspelt = || self.error(format_args!("must be written [[{}]]", self.key));
        self.elements().ok_or_else(misspelt)?.iter().map(Entry::section).collect()
    }

    fn elements(&self) -> Option<Vec<Entry<'a>>> {
        let array = self.value.get_ref().as_array()?;
        Some(array.iter().map(|value| Entry { value, ..*self }).collect())
    }
}
