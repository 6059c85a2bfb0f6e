# A burst of streams is refused by an idle host

**How it showed.** Of 3,000 watches that opened together with 30 s each, 28 to 68% were refused. As many unary calls were all served.

**Who found it.** A model that wrote none of the code found it.

**Cause.** An opening had 50 ms whatever its deadline, so the burst looked like an overload, and that refusal was final.

**Fix.** A stream that an overload refuses is tried again after a random pause that grows, for up to 5 s. A shard's only replica is given 800 ms from the start, since there is no other to leave it for. That left up to 1% refused: a busy host also declines for reasons that soon pass, which a call outlasts by asking again. An opening now asks up to six more times. With three, 25 of 1,000 downloads that opened on a full link were still refused.

**Test.** `a_stream_that_an_overload_refuses_opens_when_that_has_passed`.

**Cost.** In a lasting overload a stream with a long deadline is refused after up to 5 s, and not at once. One whose hosts all decline is refused after about half a second.
