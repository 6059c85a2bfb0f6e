# A replica behind a queue served overwritten values for as long as the queue was

**How it showed.** The link towards a follower had a standing queue of 2 to 10 s. The follower answered with a value for 2.5 to 9.5 s after it was overwritten, where under a second is promised.
A leader behind a queue of 5 s did so for 3.1 s, after the others had replaced it.

**Who found it.** A tester of the store's promises, on real processes. The author then tried the leader.

**Cause.** A follower dated a heartbeat by its arrival, and a leader did the same with an answer. So news of any age counted as fresh.

**Fix.** Each envelope already names the last one that its sender had from the receiver, so it was made after that was sent. A replica keeps 24 times of sending, and no heartbeat or answer
allows reads for more than 900 ms after the envelope that it echoes. No clock is shared and no format changes.

The 500 ms from arrival stay, and the earlier end counts. To count those from the echo instead would take up to 160 ms from a sound, idle follower, which answers only every third heartbeat.
As it is, nothing changes until an echo is about 400 ms old.

**Test.** `a_follower_behind_a_queue_misses_no_write_for_a_second` and `a_leader_behind_a_queue_misses_no_write_of_its_successor_for_a_second`.
`sound_replicas_answer_without_a_break_*` guards the other side. On real processes, the last answer now comes 0.4 to 0.6 s after the queue forms, as after a cut.

**Cost.** An echo cannot tell which way was slow. So a follower that hears its leader but is not heard, or only after 0.9 s, refuses reads though it may be up to date.
On real processes an idle follower refused for 20 to 43% of the time behind a queue of 0.4 s, and always behind one of 0.8 s, since a slow link is sent one frame at a time.
If such a queue is towards the leader, all three refuse until it is replaced or the queue goes. On real processes it was replaced, since its own calls time out. In the simulation it never was.
So a leader of 5 s now hands over if both followers' answers take over 0.8 s, and the lead does not return to a first replica whose own take over 0.4 s. `a_leader_behind_a_queue_hands_over_so_that_the_other_two_answer` shows it. If every link is that slow, the lead can move every 5 s.
After a pause of about a second or more, a follower needs one more heartbeat, 40 ms, before it answers again.
