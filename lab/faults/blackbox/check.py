"""Holds a record against the promises of docs/gateway.md and docs/promises.md."""

import bisect, collections, itertools, zlib

from clients import ID_BYTES

# A replica that is cut off may answer "for under a second more".
STALE_SECONDS = 1.0
KNOWN = {"ok", "busy", "timeout", "broken"}


def high_water(events):
    """From (time, length) pairs, a function that gives the greatest length before a time."""
    events = sorted(events)
    times = [time for time, _ in events]
    marks = [0, *itertools.accumulate((length for _, length in events), max)]
    return lambda time: marks[bisect.bisect_left(times, time)]


def check_list(calls, final, gateway_starts):
    """`calls` are those of one key, with each connection's in the order sent."""
    ids = [final[at : at + ID_BYTES] for at in range(0, len(final), ID_BYTES)]
    length_after = {id: (place + 1) * ID_BYTES for place, id in enumerate(ids)}
    sums = [0, *itertools.accumulate(ids, lambda crc, id: zlib.crc32(id, crc), initial=0)][1:]
    writes = {call.id: call for call in calls if call.id}
    yield from (("a write ran twice", id) for id, count in collections.Counter(ids).items() if count > 1)
    yield from (("a write came from nowhere", id) for id in ids if id not in writes)
    for call in writes.values():
        if call.outcome == "ok" and call.id not in length_after:
            yield "a saved write was lost", call
        if call.outcome == "busy" and call.id in length_after:
            yield "a write ran after busy", call

    def length(call):
        return length_after.get(call.id) if call.id else call.seen and call.seen[0]

    def life(call):
        return call.gateway, bisect.bisect(gateway_starts.get(call.gateway, []), call.sent)

    saved = [call for call in writes.values() if call.outcome == "ok" and length(call)]
    anyone = high_water((call.ended, length(call)) for call in saved)
    by_life = collections.defaultdict(list)
    for call in saved:
        by_life[life(call)].append((call.ended, length(call)))
    neighbours = {name: high_water(events) for name, events in by_life.items()}
    floor, last_written = collections.Counter(), collections.Counter()
    for call in calls:
        reached, own = length(call), call.connection
        if reached is None:
            continue
        if call.id:
            if reached <= last_written[own]:
                yield "writes applied out of order", call
            if reached <= floor[own]:
                yield "a read saw a later write", call
            if reached <= anyone(call.sent):
                yield "a write went before one that was already saved", call
            last_written[own] = reached
        elif reached % ID_BYTES or reached > len(final) or sums[reached // ID_BYTES] != call.seen[1]:
            yield "a read saw what never was", call
        elif reached < floor[own]:
            yield "a read went backwards or missed its own write", call
        elif life(call) in neighbours and reached < neighbours[life(call)](call.sent):
            yield "a read missed a write saved through its gateway", call
        elif reached < anyone(call.sent - STALE_SECONDS):
            yield "a read was over a second stale", call
        if call.outcome == "ok":
            floor[own] = max(floor[own], reached)


def check_large(calls):
    """One client sets these, with rising numbers."""
    refused = {call.id for call in calls if call.id and call.outcome == "busy"}
    saved = high_water((call.ended, call.id) for call in calls if call.id and call.outcome == "ok")
    floor = collections.Counter()
    for call in (call for call in calls if call.outcome == "ok"):
        number = call.id or call.seen
        if number == "garbled":
            yield "a large value was garbled", call
        elif number in refused:
            yield "a write ran after busy", call
        elif number < max(floor[call.connection], saved(call.sent - STALE_SECONDS)):
            yield "a large value was stale", call
        else:
            floor[call.connection] = number


def check(calls, finals, gateway_starts):
    by_key = collections.defaultdict(list)
    for call in calls:
        by_key[call.key].append(call)
        if call.outcome not in KNOWN:
            yield f"a reply that is not promised: {call.outcome.strip()}", call
    for key, its in by_key.items():
        if key.startswith("large"):
            yield from check_large(its)
        elif finals[key] is None:
            yield "a saved key was lost", key
        else:
            yield from check_list(its, finals[key], gateway_starts)


def prove_that_it_can_fail(calls, finals):
    """Spoils one key's real record in each way, and requires the right complaint."""
    def is_fit(its):
        return len(its) > 3 and all(call.outcome == "ok" for call in its) and its[0].id and its[1].id and its[2].seen

    chains = collections.defaultdict(list)
    for call in calls:
        if call.key.startswith("list"):
            chains[call.key, call.connection].append(call)
    first, second, read, *_ = next(filter(is_fit, chains.values()))
    its, final = [call for call in calls if call.key == first.key], finals[first.key]

    def changed(old, **fields):
        return [call._replace(**fields) if call is old else call for call in its]

    swapped = final.replace(first.id, b"?").replace(second.id, first.id).replace(b"?", second.id)
    for complaint, record, ending in [
        ("ran twice", its, final + first.id),
        ("was lost", its, final.replace(first.id, b"")),
        ("out of order", its, swapped),
        ("after busy", changed(first, outcome="busy"), final),
        ("went backwards", changed(read, seen=(0, 0)), final),
        ("never was", changed(read, seen=(read.seen[0], read.seen[1] ^ 1)), final),
        ("second stale", changed(read, seen=(0, 0), connection=0, gateway="", sent=read.sent + 9), final),
    ]:
        assert any(complaint in found for found, _ in check_list(record, ending, {})), complaint
