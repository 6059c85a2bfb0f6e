#!/usr/bin/env python3
"""tr.py cluster|lone [K=V...]: stages of a write, as p50/p90 in us."""
import bisect, collections, glob, json, os, shutil, subprocess as sp, sys, tempfile, socket, time, signal
d = tempfile.mkdtemp(dir="/dev/shm"); os.environ["ONCUE_TR"] = d
os.environ.update(a.split("=") for a in sys.argv[2:])
prog = os.environ.get("ONCUE", "target/release/oncue"); head = ""
if sys.argv[1] == "cluster":
    r = sp.run(f"{prog} bench workloads/peak.toml --on cluster --servers 8 --scale {os.environ.get('SC', .8)} --seconds 3 --json {d}.json", shell=True, capture_output=True, text=True)
    if r.returncode: print(r.stderr[-300:])
    r = json.load(open(d + ".json")); os.remove(d + ".json")
    head = f"{100*r['within_slo']:.2f} W{r['write_latency_us']['p50']} ok{100*r['writes_within_slo']:.0f}"
else:
    head = sp.run(["trial/scale.py", "oncue:2:W=1:P=1"], capture_output=True, text=True).stdout.strip().split("=")[-1]
ev = collections.defaultdict(list); W = []; turns = []; syncs = []
for f in glob.glob(d + "/*"):
    for l in open(f):
        w = l.split()
        if len(w) < 6: continue
        t, k, s, x, y, th = int(w[0]), w[1], w[2], int(w[3]), int(w[4]), int(w[5]); e = (t, x, y, th, f)
        if k in ("c0", "c1", "s1", "sv"): ev[k, s, x].append(e)
        if k in ("l0", "l1", "an"): ev[k, s, x, f].append(e)
        ev[k, s, f].append(e)
        if k == "c2" and y: W.append((t, s, x))
        if k == "t": turns.append(t - x)
        if k == "y": syncs.append(t - x)
shutil.rmtree(d)
for v in ev.values(): v.sort()
def before(k, t):
    i = bisect.bisect(ev[k], (t + 1,)); return ev[k][i - 1 if i else 1 << 60]
after = lambda k, t: ev[k][bisect.bisect(ev[k], (t,))]
R = collections.defaultdict(list); W.sort(); n = eng = ff = 0
for c2, s, c in W[len(W) // 5:]:
    try:
        c1 = before(("c1", s, c), c2)[0]; c0 = before(("c0", s, c), c1)[0]; s1, _, s0, th, L = after(("s1", s, c), c1)
        h0 = after(("h0", s, L), s0)[0]; sv, i, *_ = after(("sv", s, L), s1); an, _, _, th2, _ = ev["an", "0", s0, L][0]; h1 = after(("h1", s, L), an)[0]
        Fs = sorted((ev["l1", s, i, e[4]][0][0], e[0], e[4]) for e in ev["sv", s, i] if e[4] != L); l1, fsv, F = Fs[0]
        l0 = ev["l0", s, i, F][0][0]; f1, _, f0, _, _ = before(("fr", s, F), fsv); a1, _, a0, _, _ = next(e for e in ev["fr", s, L][bisect.bisect(ev["fr", s, L], (l1,)):][:9] + [None] if e is None or e[2] > l1)
        own = ev["l1", s, i, L][0][0]
    except (IndexError, TypeError): continue
    n += 1; eng += 2 in (th, th2); ff += own > a1
    T = [c0, c1, s0, h0, sv, f0, f1, l0, l1, a0, a1, an, h1, c2]
    for name, a, b in zip("gate req q lead app rd wake log ack rd com res ans".split(), T, T[1:]): R[len([1 for k in R if len(R[k]) == n]), name].append(b - a)
    R[20, "own"].append(own - sv); R[21, "all"].append(c2 - c0)
R[22, "sync"], R[23, "turn"] = syncs, turns
q = lambda v: f"{sorted(v)[len(v)//2]//1000}/{sorted(v)[len(v)*9//10]//1000}"
print(head, *(f"{k[1]}{q(v)}" for k, v in sorted(R.items())), f"eng{100*eng//max(n,1)}% ownlate{100*ff//max(n,1)}%", *(f"{kind}{sum(e[0] > W[len(W)//5][0] for k, v in ev.items() if k[0] == kind for e in v) / (len(W) * .8):.2f}" for kind in ("call", "b")))
