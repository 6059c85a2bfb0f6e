//! A model of its own for `replica::offers`, which needs what the other leaves out: marks that are
//! not saved yet, and standings that are out of date.
//!
//! Replicas 0 and 1 have the whole log, and no hash of it. The third is far behind. Each *step*
//! that it is sent is beyond its last reach, and none is ever acknowledged, which is the worst
//! case.

use stateright::{Checker, Model, Property};

const STEPS: u8 = 2;
const TERMS: u8 = 4;
const NO_SOUND_THIRD_IS_ACCUSED: &str = "no sound third is accused";
const NO_FORK_IS_FOLLOWED: &str = "no fork is followed by a pair that is together";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Shipped,
    SendsBeforeSaving,
    JudgesLaterTerms,
    TakesAnyStanding,
    TrustsLostDisks,
    OffersBeforeHearing,
    HasNoOffers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    leads: bool,
    offered: u8,
    saved: u8,
    is_suspect: bool,
    /// The other's last standing: its term, and whether it was suspect.
    heard: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    pair: [Replica; 2],
    third_term: u8,
    third_steps: u8,
    has_lost_disk: bool,
    /// The pair has gone back to before it made any offer.
    is_restored: bool,
    is_accused: bool,
    is_followed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    WinWithOther,
    WinWithThird,
    HearOther,
    HearThird { is_other_present: bool },
    Save,
    Send,
    Restart,
    LoseDisk,
    RestoreBoth,
}

impl Rule {
    fn hear_third(self, state: &mut State, at: usize, is_other_present: bool) {
        let own = &mut state.pair[at];
        let is_in_term = state.third_term <= own.term;
        let has_told_all = own.heard.is_some_and(|(term, is_suspect)| {
            (term == own.term || self == Self::TakesAnyStanding)
                && (!is_suspect || self == Self::TrustsLostDisks)
        });
        let is_unexplained = state.third_steps > own.offered && self != Self::HasNoOffers;
        let waits = is_unexplained && is_other_present && self != Self::OffersBeforeHearing;
        if is_unexplained && has_told_all && (is_in_term || self == Self::JudgesLaterTerms) {
            state.is_accused = true;
        } else if is_in_term && !waits {
            own.offered = own.offered.max(STEPS.min(state.third_steps + 1));
            state.is_followed |= state.is_restored;
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let latest = state.pair.iter().map(|it| it.term).fold(state.third_term, u8::max);
        for at in (0..2).filter(|_| !state.is_accused) {
            let [own, other] = [state.pair[at], state.pair[1 - at]];
            let (may_win, is_sound) = (latest < TERMS && !own.is_suspect, !state.is_restored);
            let sendable = if *self == Self::SendsBeforeSaving { own.offered } else { own.saved };
            let may_send = state.third_term <= own.term && state.third_steps < sendable;
            let possible = [
                (Action::WinWithOther, may_win),
                (Action::WinWithThird, may_win),
                (Action::HearOther, true),
                (Action::HearThird { is_other_present: true }, own.leads && !other.is_suspect),
                (Action::HearThird { is_other_present: false }, own.leads && is_sound),
                (Action::Save, true),
                (Action::Send, own.leads && may_send && is_sound),
                (Action::Restart, true),
                (Action::LoseDisk, !state.has_lost_disk && is_sound),
                (Action::RestoreBoth, state.third_steps > 0 && is_sound),
            ];
            actions.extend(possible.into_iter().filter(|it| it.1).map(|it| (at, it.0)));
        }
    }

    fn next_state(&self, state: &State, (at, action): Self::Action) -> Option<State> {
        let (mut next, other) = (*state, state.pair[1 - at]);
        let own = &mut next.pair[at];
        match action {
            Action::WinWithOther => {
                (own.term, own.leads) = (own.term.max(other.term) + 1, true);
                next.pair[1 - at] = Replica { term: own.term, leads: false, ..other };
            }
            Action::WinWithThird => {
                (own.term, own.leads) = (own.term.max(state.third_term) + 1, true);
                next.third_term = own.term;
            }
            Action::HearOther => {
                own.heard = Some((other.term, other.is_suspect));
                own.offered = own.offered.max(other.offered);
                own.leads &= other.term <= own.term;
                own.term = own.term.max(other.term);
            }
            Action::HearThird { is_other_present } => {
                self.hear_third(&mut next, at, is_other_present)
            }
            Action::Save => own.saved = own.offered,
            Action::Send => (next.third_term, next.third_steps) = (own.term, state.third_steps + 1),
            Action::Restart => (own.offered, own.leads, own.heard) = (own.saved, false, None),
            Action::LoseDisk => {
                (*own, next.has_lost_disk) = (Replica { is_suspect: true, ..<_>::default() }, true)
            }
            Action::RestoreBoth => (next.pair, next.is_restored) = (Default::default(), true),
        }
        // A term has one leader. Only a lost disk could help to elect a second, and it has no vote.
        (action != Action::WinWithOther || !other.is_suspect).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SOUND_THIRD_IS_ACCUSED, |_, it: &State| {
                it.is_restored || !it.is_accused
            }),
            Property::always(NO_FORK_IS_FOLLOWED, |_, it: &State| !it.is_followed),
        ]
    }
}

#[test]
fn offers_show_up_a_restored_pair_and_accuse_no_sound_third() {
    Rule::Shipped.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_part_of_the_rule_for_offers_is_needed() {
    use Rule::*;
    let breaks = |rule: Rule, promise| {
        assert!(rule.checker().spawn_bfs().join().discovery(promise).is_some(), "{rule:?}");
    };
    for rule in [SendsBeforeSaving, JudgesLaterTerms, TakesAnyStanding, TrustsLostDisks] {
        breaks(rule, NO_SOUND_THIRD_IS_ACCUSED);
    }
    [OffersBeforeHearing, HasNoOffers].into_iter().for_each(|it| breaks(it, NO_FORK_IS_FOLLOWED));
}
