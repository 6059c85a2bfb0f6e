//! Which pages an overload sheds first.

use std::ops::RangeInclusive;

/// The lowest priority of each class, and the top priority.
pub(crate) const FLOORS: [u8; 4] = [0, 64, 240, u8::MAX];

/// How much a page matters. An overload sheds all the pages of one class before any of the next.
///
/// Each class is a band of the priorities. A page draws one evenly from its band, so an overload
/// can shed a part of a class, and every host sheds the same part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PageClass {
    /// Work that nobody waits for, such as a crawl or a prefetch.
    Background,
    /// A page view.
    #[default]
    Normal,
    /// The few pages that must outlast the others, such as a checkout.
    Critical,
}

impl PageClass {
    /// The class of a call with this priority. The top priority, which is above them all, is
    /// critical.
    pub fn of(priority: u8) -> Self {
        let lower = [Self::Background, Self::Normal];
        lower.into_iter().find(|it| it.band().contains(&priority)).unwrap_or(Self::Critical)
    }

    /// The priority of a page of this class that has this even `draw`.
    pub fn priority(self, draw: u16) -> u8 {
        self.band().start() + ((self.band().len() * usize::from(draw)) >> u16::BITS) as u8
    }

    /// The priority that stands in this class where `priority` stands in its own.
    pub fn adopt(self, priority: u8) -> u8 {
        let own = Self::of(priority).band();
        let place = usize::from(priority.min(*own.end()) - own.start());
        self.band().start() + (place * self.band().len() / own.len()) as u8
    }

    fn band(self) -> RangeInclusive<u8> {
        FLOORS[self as usize]..=FLOORS[self as usize + 1] - 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::PageClass::{Background, Critical, Normal};
    use super::*;

    #[test]
    fn the_classes_share_out_all_priorities_but_the_top_priority_in_order() {
        let drawn =
            |class: PageClass| BTreeSet::from_iter((0..=u16::MAX).map(|it| class.priority(it)));
        assert!([Background, Normal, Critical].into_iter().flat_map(drawn).eq(0..u8::MAX));
    }

    #[test]
    fn a_priority_that_is_adopted_is_in_its_new_class_and_one_of_that_class_stays() {
        for class in [Background, Normal, Critical] {
            for priority in 0..=u8::MAX {
                let adopted = class.adopt(priority);
                assert!(PageClass::of(adopted) == class && adopted < u8::MAX);
                assert!(PageClass::of(priority) != class || adopted == priority.min(254));
            }
        }
    }
}
