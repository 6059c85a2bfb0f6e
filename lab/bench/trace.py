#!/usr/bin/env python3
"""Trial: where calls spent their time, from the files that a run with TRACE=1 has left."""
import array, collections, glob, os
sends, by_step, recvs, by_at, calls, rounds = {}, {}, {}, {}, [], {}
marks = collections.defaultdict(list)
for name in glob.glob('/dev/shm/path-trace/*'):
    w = array.array('Q', open(name, 'rb').read()); os.unlink(name)
    start, i, last, due, nth = w[0], 1, 0, 0, 0
    while i < len(w):
        e = w[i + 1:i + 1 + w[i]]; i += 1 + w[i]; k = e[0]
        if k == 1: calls.append(e)
        elif k == 2: sends[e[1]] = e; by_step[e[2], e[5]] = e
        elif k == 3: recvs[e[1]] = e; by_at[e[2]] = e
        elif k == 4: due = last = e[1]; nth = 0
        else:
            if e[1] == 1: nth += 1; rounds[e[2]] = due
            if due > start: marks[nth, e[1]].append(e[2] - last)
            last = e[2]
q = lambda v, p: sorted(v)[int(len(v) * p)] // 1000
print('task', ' '.join(f"{['start','ask','draft','steps','plan','post'][k]}{n}={q(v,.5)}/{q(v,.99)}" for (n, k), v in sorted(marks.items())))
took = [e[4] - e[3] for e in sends.values() if e[2] > start]
print('send', [q(took, p) for p in (.5, .9, .99, .999)], 'mean', sum(took) // len(took), 'a call', round(len(sends) / len(calls), 3))
groups, lost = collections.defaultdict(list), 0
for _, handed, lane, opened, first, sent, at, end, asked, got, remote, tries, granted in calls:
    due = rounds.get(handed, 0)
    if due < start: continue
    try:
        out = by_step[sent, remote]; there = recvs[out[1]]; here = by_at[at]; back = sends[here[1]]
    except KeyError:
        lost += end - due > 2e6; continue
    t = [due, handed, lane, opened, first, granted or first, out[3], there[2], there[3], back[3], here[2], end]
    row = [b - a for a, b in zip(t, t[1:])] + [end - due, (tries > 1) * 1e5, (asked + got) * 1e3]
    kind = 'rank' if asked > 1000 else 'read'
    groups[kind].append(row)
    if end - due > 2e6: groups[kind + '-late'].append(row)
print('n: task mail hold unsent grant uplink link-out socket-there serve link-in socket-here | all hedged% bytes; late and not joined', lost)
for kind, rows in sorted(groups.items()):
    if 'late' in kind: rows = [it for it in rows if it[11] < 4e6] or rows
    print(kind, len(groups[kind]), len(rows), 'mean', *(round(sum(c) / len(c) / 1000) for c in zip(*rows)), '| p50', *(q(c, .5) for c in list(zip(*rows))[:12]))
