#!/usr/bin/env python3
"""tr.py run DIR [K=V...] runs a slice (W=workload, FULL=1 keeps all keys, FLAGS, ONCUE, S=seconds, PERF=1); tr.py show DIR prints the stages, as p50/p90 in us."""
import bisect, collections as C, glob, json, os, pickle, re, shutil, struct, subprocess as sp, sys, time
d, E = sys.argv[2], os.environ
if sys.argv[1] == "run":
    shutil.rmtree(d, ignore_errors=True); os.makedirs(d + "/t"); E["ONCUE_TR"] = d + "/t"; E.update(a.split("=", 1) for a in sys.argv[3:]); S = float(E.get("S", 3))
    open(d + "/nv", "w").write(str(max([1] + [a.count(",") + 1 for a in sys.argv[3:]])))
    text = open(f"workloads/{E.get('W', 'writes')}.toml").read()
    open(d + "/w.toml", "w").write(text if "FULL" in E else text.replace("keys_per_server = 250000", "keys_per_server = 25000"))
    p = sp.Popen(f"{E.get('ONCUE', 'target/release/oncue')} bench {d}/w.toml --on slice {E.get('FLAGS', '')} --seconds {S} --json {d}/r.json".split(), stdout=open(d + "/out", "w"), stderr=sp.STDOUT)
    def snap():
        s = {}
        for pid in {f.split(".")[0] for f in os.listdir(d + "/t")}:
            for t in glob.glob(f"/proc/{pid}/task/*"):
                try: s[int(pid), t, open(t + "/comm").read().strip()] = list(map(int, open(t + "/schedstat").read().split()))
                except OSError: pass
        return time.monotonic(), s
    def began():
        for f in glob.glob(d + "/t/*"):
            b = open(f, "rb").read()[-800:]
            if len(b) == 800 and any(e[1] == 0x3263 for e in struct.iter_unpack("5Q", b)): return True
    while p.poll() is None and not began(): time.sleep(.1)
    time.sleep(.4); A = snap()
    if "PERF" in E: sp.run(f"taskset -c 0 perf record -q -F 2000 {E.get('PERF_FLAGS', '')} -a -o {d}/perf.data sleep {S - .7}".split())
    else: time.sleep(S - .5)
    B = snap(); p.wait(); pickle.dump((A, B), open(d + "/snap", "wb")); sys.exit()
A, B = pickle.load(open(d + "/snap", "rb")); r = json.load(open(d + "/r.json")); D = B[0] - A[0]
q = lambda v, k=1000: f"{sorted(v)[len(v)//2]//k}/{sorted(v)[len(v)*9//10]//k}" if v else "-"
w = r["write_latency_us"]
print(f"W{w['p50']}/{w['p99']}/{w['p999']} 10ms{100*r['writes_within_10ms']:.2f} reads", *(f"{100*s['within_slo']:.2f}" for s in r["services"].values()), f"cpu{100*r['cpu']['handlers']:.0f}+{100*r['cpu']['transport']:.0f} crowd{100*r['builder_cpu']['transport']:.0f} steal{100*(r.get('steal_share') or 0):.1f} stall{100*r['stall_share']:.1f}")
ev = C.defaultdict(list); W = []; Y = C.defaultdict(list); who = C.defaultdict(set); sc = {}; raw = []
for n in os.listdir(d + "/t"):
    f, _, th = n.split(".", 2); f = int(f); th = re.sub(r"store-|oncue-|-?\d+$", "", th)[:3]; b = open(f"{d}/t/{n}", "rb").read()
    for t, k, s, x, y in struct.iter_unpack("5Q", b[:len(b) // 40 * 40]):
        k = chr(k & 255) + chr(k >> 8)
        if k in ("c0", "c1", "s1"): ev[k, s, x].append((t, x, y, f))
        elif k in ("l0", "l1", "sv"): ev[k, s, f].append((t, x, y, f)); who[s].add(f); k == "sv" and Y[f, "entries"].append((t, y * 1000))
        elif k == "an": ev[k, x, f].append((t,))
        elif k == "c2": y and W.append((t, s, x))
        elif k in ("yl", "ys"): Y[f, {"yl": "flush", "ys": "stamp"}[k]].append((t, t - x))
        elif k == "tu": Y[f, f"m{s}{th}"].append((t, x))
        elif k == "fr": Y[f, "heard"].append((t, t - y))
        elif k == "sn": Y[f, "noteB"].append((t, x * 1000))
        elif k == "sc": Y[f, "callB"].append((t, x * 1000)); sc[f, s, y] = t
        elif k == "se": raw.append((f, s, y, t))
for f, s, y, t in raw:
    if (f, s, y) in sc: Y[f, "call"].append((t, t - sc[f, s, y]))
for v in ev.values(): v.sort()
def before(k, t):
    i = bisect.bisect(ev[k], (t + 1,)); return ev[k][i - 1 if i else 1 << 60]
after = lambda k, t: ev[k][bisect.bisect(ev[k], (t,))]
def having(k, t, i):
    j = bisect.bisect(ev[k], (t,))
    while ev[k][j][1] < i: j += 1
    return ev[k][j]
W.sort(); t0, t1 = W[0][0] + .6e9, W[-1][0] - .2e9; span = (t1 - t0) / 1e9; R = C.defaultdict(lambda: C.defaultdict(list)); OFF = time.time_ns() - time.monotonic_ns(); NV = int(open(d + "/nv").read()); pids = sorted({f for v in who.values() for f in v})
for c2, s, c in W[::1 + len(W) // 60000]:
    if not t0 < c2 < t1 or len(who[s]) < 3 or NV > 1 and (c2 + OFF) % 10**8 < 2e7: continue
    try:
        c1 = before(("c1", s, c), c2)[0]; c0 = before(("c0", s, c), c1)[0]; s1, _, s0, L = after(("s1", s, c), c1)
        sv, i, _, _ = after(("sv", s, L), s1); an = ev["an", s0, L][0][0]
        P = {f: [having((k, s, f), sv, i)[0] for k in ("sv", "l0", "l1")] for f in who[s]}
    except IndexError: continue
    if L != pids[0]: continue
    ends = sorted(v[2] for v in P.values())
    S = [("gate", c1 - c0), ("req", s0 - c1), ("take", s1 - s0), ("line", sv - s1), ("Lq", P[L][1] - sv), ("Lf", P[L][2] - P[L][1])]
    for f in set(P) - {L}: S += [("hop", P[f][0] - sv), ("Fq", P[f][1] - P[f][0]), ("Ff", P[f][2] - P[f][1])]
    for k, v in S + [("two", ends[1] - sv), ("three", ends[2] - sv), ("commit", an - sv), ("after3", an - ends[2]), ("srv", an - s0), ("ans", c2 - an), ("all", c2 - c0)]: R[(c2 + OFF) // 10**8 % NV][k].append(v)
for i in sorted(R): print(*(k + q(v) for k, v in R[i].items()))
for f in pids[:2]:
    rows = [(k[1], [x for t, x in v if t0 < t < t1]) for k, v in sorted(Y.items()) if k[0] == f]
    print(" LF"[1 + pids.index(f)] + ":", *(f"{k} {len(v)/span:.0f}x{q(v)}" + (f"={sum(v)/span/1e7:.0f}%" if k[0] == "m" else "") for k, v in rows if len(v) > 20 * span and (k[0] != "m" or sum(v) / span > 2e7)))
T = C.defaultdict(lambda: [0, 0, 0])
for k, a in A[1].items():
    if k in B[1] and k[0] in pids[:2]:
        for j in range(3): T["LF"[pids.index(k[0])] + re.sub(r"store-|oncue-|-?\d+$", "", k[2])][j] += B[1][k][j] - a[j]
print("run+wait%:", *(f"{k}{v[0]/D/1e7:.0f}+{v[1]/D/1e7:.0f}" for k, v in sorted(T.items()) if sum(v[:2]) / D > 2e7), "pids", *pids[:3])
if "SLOW" in E:
    late = C.Counter()
    for c2, s, c in W:
        try: c1 = before(("c1", s, c), c2)[0]; c0 = before(("c0", s, c), c1)[0]
        except IndexError: continue
        if t0 < c2 < t1 and c2 - c0 > int(E["SLOW"]) * 1000: late[c2 // 10**7] += 1
    for b, n in sorted(late.most_common(10)):
        print((b * 10**7 - t0) // 10**6, n, *(f"{'LFG'[pids.index(k[0])]}{k[1]}={max(w)//1000}" for k, v in sorted(Y.items()) if k[0] in pids[:3] and k[1][-1] != "B" and (w := [x for t, x in v if (b - 1) * 10**7 < t < (b + 1) * 10**7]) and max(w) > 1.5e6 and k[1] != "entries"))
