//! Which of a session's datagrams have been here.

/// How far a datagram may be overtaken: four of the largest sends.
const REMEMBERED: u64 = 256;

/// A ring of one bit for each of the latest numbers.
#[derive(Default)]
pub(crate) struct Seen {
    highest: u64,
    count: u64,
    bits: [u64; REMEMBERED as usize / 64],
}

impl Seen {
    /// True at most once for each number. One too old to tell counts as seen, and so as lost.
    pub(crate) fn is_first(&mut self, number: u64) -> bool {
        if self.highest.saturating_sub(number) >= REMEMBERED {
            return false;
        }
        for back in 0..number.saturating_sub(self.highest).min(REMEMBERED) {
            let (word, bit) = self.place(number - back);
            *word &= !bit;
        }
        self.highest = self.highest.max(number);
        let (word, bit) = self.place(number);
        let is_first = *word & bit == 0;
        *word |= bit;
        self.count += u64::from(is_first);
        is_first
    }

    /// How many numbers under the highest have not come, modulo 2³².
    pub(crate) fn lost(&self) -> u32 {
        (self.highest - self.count.saturating_sub(1)) as u32
    }

    pub(crate) fn is_newest(&self, number: u64) -> bool {
        number == self.highest
    }

    fn place(&mut self, number: u64) -> (&mut u64, u64) {
        (&mut self.bits[(number % REMEMBERED / 64) as usize], 1 << (number % 64))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_set_of_every_number(
            base in prop::sample::select(&[0, u64::MAX - 1500]),
            steps in prop::collection::vec(prop_oneof![-3..4_i64, -300..300_i64], 0..400),
        ) {
            let (mut seen, mut model, mut number) = (Seen::default(), BTreeSet::new(), base);
            for step in steps {
                number = number.saturating_add_signed(step);
                let is_recent = model.last().is_none_or(|last: &u64| last.saturating_sub(number) < REMEMBERED);
                prop_assert_eq!(seen.is_first(number), is_recent && model.insert(number));
                prop_assert_eq!(seen.lost(), (model.last().unwrap() - (model.len() as u64 - 1)) as u32);
            }
        }
    }
}
