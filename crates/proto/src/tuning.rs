//! The numbers that shape the protocol's behaviour. `docs/control.md` gives the formulas, and
//! `journal/control-loop.md` the measurements. Admission has its own table, in
//! `server::admission::Bounds`, and bounds on memory are beside what they bound.
//!
//! A *share* is a fraction of the host's own limit on the wait for a core, which is 1 ms by
//! default. Nothing here has to agree between a caller and a server.

use std::time::Duration;

// Admission and grants.

/// The queue that grants aim for. It has to hide a late grant, or else a core would idle.
pub(crate) const QUEUE_TARGET_SHARE: f32 = 0.25;

/// In an overload a deferred request is refused when only one part in this many of its timeout is
/// left, so that the refusal reaches its caller before the deadline.
pub(crate) const REFUSAL_MARGIN_PARTS: u32 = 8;

/// How soon a lane looks again at what waits for a core or for room on a link, since other lanes
/// free those without a word. It is about two sends.
pub(crate) const RECONSIDER_AFTER: Duration = Duration::from_micros(20);

/// A sender has two round trips and this long to use a grant: a little more than a core may be away
/// before another takes over its socket.
pub(crate) const LEASE_MARGIN: Duration = Duration::from_micros(400);

/// The burst of simultaneous senders whose prefixes must fit in the switch port's buffer.
pub(crate) const INCAST_SENDERS: usize = 500;

// Overload.

/// How often a queue's controller looks at it.
pub(crate) const SAMPLE_EVERY: Duration = Duration::from_millis(1);

/// How far back a queue's load counts. It is the default deadline, since a queue that is gone
/// within a deadline has cost no call its answer.
pub(crate) const LOAD_MEMORY: Duration = Duration::from_millis(20);

/// An overload begins when a queue has lost this much work since it last went away. A stall or one
/// burst loses less, and so do callers that wait for their answers.
pub(crate) const ONSET_LOSS: Duration = Duration::from_millis(10);

/// Its load must also be over this. One burst is gone before the load has risen so far.
pub(crate) const ONSET_LOAD: f32 = 0.5;

/// A wait of this share of the timeout puts deadlines in danger.
pub(crate) const DANGER_SHARE: f32 = 0.75;

/// No cutoff makes room for a queue of the top priority, so its test must end sooner.
pub(crate) const TOP_PRIORITY_DANGER_SHARE: f32 = 0.5;

/// The least timeout of a queue's pages grows by at most this factor with a sample, so that a few
/// patient pages do not hide the others.
pub(crate) const TIMEOUT_GROWTH_MAX: f32 = 2.0;

/// A call with more than this many times the lost calls' timeout can outlast them, so an excess of
/// the top priority does not shed it.
pub(crate) const OUTLASTING_TIMEOUTS: f32 = 2.0;

/// Cores that are in use for this much of their time are full.
pub(crate) const FULL: f32 = 0.9;

/// A wait of this long sheds as much as a level of 1 does. Deferred brief calls cost more than
/// prompt ones, so their queue feeds itself unless it is met at once.
pub(crate) const QUEUE_UNIT: Duration = Duration::from_millis(1);

/// No wait sheds more than this level does.
pub(crate) const QUEUE_LEVEL_MAX: f32 = 4.0;

/// Beyond this share of [`QUEUE_UNIT`], a wait keeps some capacity free to work the queue off.
pub(crate) const QUEUE_SLACK_SHARE: f32 = 0.125;

/// The most of the capacity that is kept free for that.
pub(crate) const DRAIN_SHARE_MAX: f32 = 0.25;

/// Up to this level nothing is shed, since chance alone raises it so far.
pub(crate) const LEVEL_SLACK: f32 = 0.3;

/// At this level a class is shed whole.
pub(crate) const LEVEL_MAX: f32 = 6.0;

/// The most that is taken off the normal pages' level while there are background ones to shed.
pub(crate) const SPARED_LEVEL_MAX: f32 = 1.0;

/// In an overload, a page that has passed the cutoff is still shed if the wait is over one part in
/// this many of its timeout. Each class leaves the rest of the queue to those above it.
pub(crate) const BACKGROUND_WAIT_PARTS: u32 = 8;
pub(crate) const NORMAL_WAIT_PARTS: u32 = 2;

/// It must also have time for its own work, which counts as at most this share of its timeout.
pub(crate) const PAGE_TIME_SHARE_MAX: f32 = 0.5;

/// Demand counts as at most this many times the capacity, so that the end of a large flood is
/// noticed as soon as that of a small one. An overload begins with this much.
pub(crate) const DEMAND_MAX: f32 = 2.0;

/// The time in which a cutoff follows a change in the offered load. It must be over the time that
/// callers take to hear of it.
pub(crate) const CUTOFF_LAG: Duration = Duration::from_millis(10);

/// That and [`QUEUE_UNIT`] are at least the time of this many pages, since a few that come together
/// are no excess.
pub(crate) const UNIT_PAGES: f32 = 8.0;

/// Callers that try again at once keep any cutoff up. So one that takes under a ninth of the pages
/// is lifted after a while, until a deadline is in danger again.
pub(crate) const RETEST_CUTOFF: u8 = 220;
pub(crate) const RETEST_AFTER: Duration = Duration::from_secs(2);

/// Callers that pause first keep a lower one up, so any cutoff is lifted this often. In a true
/// overload each test makes the calls of about 100 ms late.
pub(crate) const RETEST_EVERY: Duration = Duration::from_secs(10);

/// Such a test lifts a cutoff this many times more slowly than idle time does.
pub(crate) const RETEST_SLOWNESS: u32 = 10;

/// How long a caller believes a server's load or cutoff. It is a few times the gap between two
/// calls from one caller to one server of a large fleet.
pub(crate) const NEWS_MEMORY: Duration = Duration::from_millis(250);

// A full network. `journal/congestion-control.md` has the measurements.

/// A round trip that is longer than its path's least by under this shows no queue. The hosts' own
/// links add about as much to a page's calls.
pub(crate) const QUEUE_NOISE: Duration = Duration::from_micros(100);

/// The least round trip of a path is that of the last one or two periods of this length.
pub(crate) const BASE_DELAY_MEMORY: Duration = Duration::from_secs(10);

/// A path's queue stands once it has lasted this long, which no burst does.
pub(crate) const STANDING_FOR: Duration = Duration::from_millis(10);

/// A queue that loses nothing is still too long at one part in this many of a call's timeout.
pub(crate) const BLOAT_PARTS: u32 = 4;

/// The losses, for each datagram that comes, beyond which a network is full: those behind a queue
/// that stands, and those in runs. A full network loses several times as many.
pub(crate) const CONGESTION_LOSS: (f32, f32) = (0.03, 0.15);

/// Such losses must last this long, which takes more than one page.
pub(crate) const CONGESTION_ONSET: Duration = Duration::from_millis(2);

/// The queue that callers then aim for is one part in this many of the one that overflowed, less
/// [`RETRANSMISSION_MARGIN`], and at least that time.
pub(crate) const TARGET_PARTS: f32 = 3.0;
pub(crate) const TARGET_MIN: Duration = Duration::from_micros(110);

/// While nothing is lost, the target grows e-fold in this time.
pub(crate) const TARGET_DRIFT: Duration = Duration::from_secs(1);

/// The time in which the level follows the queue: about ten pages of one builder.
pub(crate) const CONGESTION_LAG: Duration = Duration::from_millis(15);

/// The level at which the loop begins, and the highest, which leaves a ninth of the normal pages.
pub(crate) const CONGESTION_LEVELS: (f32, f32) = (0.15, 2.2);

// Choosing a replica.

/// A read leaves for another replica only to save this much beyond the round trip, since moving
/// costs both ends a send.
pub(crate) const MOVE_MARGIN: Duration = Duration::from_micros(200);

/// A call that a server has refused at over this load is not tried elsewhere, where it would only
/// feed the overload. A queue that never empties reaches it in 10 ms.
pub(crate) const RETRY_LOAD_MAX: f32 = 0.4;

/// A caller invites no move while more than this share of a method's attempts have lately moved. So
/// many means that every replica has a queue, and each move would only add a send.
pub(crate) const MOVED_SHARE_MAX: f32 = 0.125;

/// A replica's chance of being chosen is (1 - load) to this power.
pub(crate) const STEERING_POWER: i32 = 8;

/// A server counts as slow once the share of its round trips that are late is this much over that
/// of its caller's others. Chance, or one short stall, makes less of a difference.
pub(crate) const LATENESS_SLACK: f32 = 0.125;

/// The most load that slowness counts as. It leaves a server about one call in a hundred, and is
/// under [`ONSET_LOAD`], so a slow replica takes its share before a quick one is overloaded.
pub(crate) const LATENESS_LOAD_MAX: f32 = 0.45;

/// How long a caller believes that a server is slow. Only a call can show otherwise, and each one
/// may make a page late, so it is longer than [`NEWS_MEMORY`].
pub(crate) const LATENESS_MEMORY: Duration = Duration::from_secs(2);

/// A call that holds a core for this long is *long*. It is worth the messages that let a read wait
/// at several replicas, and a forecast counts it as a call and not only as time. Servers go by
/// this, and tell their callers.
pub const LONG_CALL: Duration = Duration::from_micros(250);

/// A read has one standby for each this much of its cost, since each takes its caller two sends.
pub(crate) const COST_A_STANDBY: Duration = Duration::from_micros(150);

/// Its standbys are announced if word that it has a core is this much later than the round trip.
pub(crate) const STANDBY_MARGIN: Duration = Duration::from_micros(50);

/// The most of a page's calls to one server that go by one lane: as cache reads, about 100 µs of
/// a core.
pub(crate) const STRIPE_CALLS: u32 = 20;

/// A server spreads many calls of one service over its cores by itself, and a further lane costs a
/// send and a wake-up at each end. So beyond the first of these, one in the second of them counts.
pub(crate) const STRIPED_OF_A_SERVICE: (u16, u16) = (16, 40);

// What a caller sends unasked.

/// The calls and probes that a caller may send to one server before it hears of any: most of a
/// page.
pub(crate) const CREDIT_MAX: u32 = 256;

// Recovery.

/// The least time, beyond the round trip, that a caller waits before it probes or hedges. An
/// admitted request has nearly always started by then.
pub(crate) const RETRANSMISSION_MARGIN: Duration = Duration::from_micros(700);

/// The timeout grows when a response is late, and shrinks again only once this many have been on
/// time for each that was late. So about one call in this many is probed or hedged for nothing.
pub(crate) const RESPONSES_A_LATE_ONE: f32 = 256.0;

/// A caller's running means are of about this many responses.
pub(crate) const MEAN_RESPONSES: f32 = 32.0;

/// A round trip is the mean of about this many, as in TCP.
pub(crate) const ROUND_TRIP_SAMPLES: u32 = 8;

/// How often a silent server is pinged at first. It is also the longest round trip that is provided
/// for.
pub(crate) const PING_EVERY: Duration = Duration::from_millis(5);

// A path's MTU. `journal/path-mtu.md` has the measurements.

/// The size in use is given up after this many rounds in a row that lost only the large probe.
/// With 10% of all datagrams lost, that befalls two trials in a million.
pub(crate) const MTU_ROUNDS_TO_LOWER: u8 = 8;

/// A larger size is ruled out after this many. A mistake here costs only a little efficiency.
pub(crate) const MTU_ROUNDS_TO_RULE_OUT: u8 = 3;

/// A search ends within this much of the path's limit.
pub(crate) const MTU_STEP_BYTES: u16 = 16;

/// How often a session that is in use tries a larger size, while it is under the configured one.
pub(crate) const MTU_RAISE_EVERY: Duration = Duration::from_secs(5);

/// After a size has failed, those gaps begin at this and double. A queue that is nearly full also
/// drops only large packets, and mostly not for this long.
pub(crate) const MTU_FIRST_RAISE_AFTER: Duration = Duration::from_millis(100);

/// The gaps between the checks of a path that loses datagrams double up to this. A slow method's
/// large requests are followed by a probe this often.
pub(crate) const MTU_CHECK_GAP_MAX: Duration = Duration::from_secs(1);

/// For an attempt that stays overdue they stop at this, which bounds how long a path that has
/// shrunk goes unnoticed.
pub(crate) const MTU_URGENT_CHECK_GAP_MAX: Duration = Duration::from_millis(100);

// Calls that last. No state that a fault starts may last as long as a deadline can.

/// A caller that has attempts open says something to their server at least this often.
pub(crate) const SPEAK_EVERY: Duration = Duration::from_millis(500);

/// So a server takes one that has been silent for this long to be dead or cut off.
pub(crate) const GONE_AFTER: Duration = Duration::from_secs(2);

/// The longest that either end leaves a request without a look, unless its method is slower.
pub(crate) const TEND_EVERY: Duration = Duration::from_secs(1);

/// The longest that a response keeps credit without using it, beyond the round trip. A server that
/// has said nothing for this long since a grant gets no other until it does.
pub(crate) const RESPONSE_LEASE: Duration = Duration::from_millis(10);

// The links.

/// A response's first grant is this many times its method's mean, which covers over 99% of a
/// cache's values.
pub(crate) const FIRST_GRANT_MEANS: u32 = 32;

/// The queue that keeps the outgoing link busy until some core looks again. Small messages may join
/// a queue that is a few times as long.
pub(crate) const UPLINK_LEAD: Duration = Duration::from_micros(40);

/// The queue that a message may join grows by one part in this many of its wait, so that the eldest
/// of all lanes goes first.
pub(crate) const SEND_AGING_PARTS: u32 = 20;

/// A wait of this many times the limit has missed any goal for latency. A message that has waited
/// that long for the link lets the others pass.
pub(crate) const LATE_AFTER_LIMITS: u32 = 3;
