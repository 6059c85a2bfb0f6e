# A flush that was replaced still erases

**How it showed.** `flush_all 2` and then `flush_all 3600`, both with `noreply`, wait for 3 s. The first then empties the shard, although the second was sent in time to replace it. It was shown against a simulated shard.

**Who found it.** A model that tested the clocks of `0be6ce6b` named it as a twin of [the waiting touch](a-waiting-touch-loses-its-key.md).

**Cause.** The first flush's wait was taken from its delay, whatever followed.

**Fix.** A waiting flush that falls due changes nothing if another `noreply` flush was sent before that time. One with a reply does not count, since it may be refused.
Giving the first its whole delay, as a value gets, was not built: if the second then failed, the first would come late.

The first version also let a flush with no delay be replaced, by a later one that bore an earlier date. A model that tested it saw such a flush confirmed, and erase nothing.

**Test.** `a_waiting_flush_that_was_replaced_in_its_time_erases_nothing` and `an_immediate_flush_is_not_replaced_by_a_later_one_with_an_earlier_date`.

**Cost.** None is known.
