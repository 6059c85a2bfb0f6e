#!/usr/bin/env python3
"""tr.py slice|full|cluster|writes [K=V...]: the stages of a write, as p50/p90 in us. V=0 prints less.
SLICE=regex gives the threads of those names a short slice, IDLE=regex the idle policy, FIFO=regex real time."""
import bisect, collections as C, ctypes, glob, json, os, re, shutil, struct, subprocess as sp, sys, tempfile, time
d = tempfile.mkdtemp(dir="/dev/shm"); E = os.environ; E["ONCUE_TR"] = d
E.update(a.split("=") for a in sys.argv[2:]); rig = sys.argv[1]; V = int(E.get("V", 1))
text = open(f"workloads/{'writes' if rig == 'writes' else 'peak'}.toml").read()
if rig != "full": text = text.replace("keys_per_server = 250000", "keys_per_server = 25000")
open(d + ".toml", "w").write(text)
flags = {"cluster": "--on cluster --servers 8 --scale 0.7", "writes": "--on slice"}.get(rig, "--on slice --copies 16 --bundles cover")
p = sp.Popen(f"{E.get('ONCUE', 'target/release/oncue')} bench {d}.toml {flags} {E.get('FLAGS', '')} --seconds 4 --json {d}.json".split(), stdout=sp.DEVNULL, stderr=open(d + ".err", "w"))
def tasks():
    for pid in open(f"/proc/{p.pid}/task/{p.pid}/children").read().split() or os.listdir(d):
        for t in glob.glob(f"/proc/{pid}/task/*"):
            try: yield pid, t, open(t + "/comm").read().strip()
            except OSError: pass
def snap():
    s = {}
    for pid, t, c in tasks():
        try: s[pid, t, c] = list(map(int, open(t + "/schedstat").read().split()))
        except OSError: pass
    return time.monotonic(), s, list(map(int, open("/sys/block/vda/stat").read().split())), [list(map(int, l.split()[1:])) for l in open("/proc/stat") if re.match(r"cpu(0|1|31) ", l)]
def began():
    for f in glob.glob(d + "/*"):
        with open(f, "rb") as h:
            h.seek(max(0, os.path.getsize(f) // 40 - 20) * 40); b = h.read(800)
            if any(e[1] & 0xffff == 0x3263 for e in struct.iter_unpack("5Q", b[:len(b) // 40 * 40])): return True
while p.poll() is None and not began(): time.sleep(.05)
if p.poll() is not None: sys.exit(open(d + ".err").read()[-300:])
for pid, t, c in tasks():
    for k, policy, prio, runtime in ("SLICE", 0, 0, 100000), ("IDLE", 5, 0, 0), ("FIFO", 1, 1, 0), ("NICE", 0, 0, 100000):
        tid = int(t.split("/")[-1])
        if k in E and re.search(E[k], c) and len(os.sched_getaffinity(tid)) > 1:
            ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, policy, 0, -10 if k == "NICE" else os.getpriority(0, tid), prio, runtime, 0, 0), 0)
A = snap(); time.sleep(3.5); B = snap(); p.wait()
r = json.load(open(d + ".json")); [os.remove(d + e) for e in (".json", ".toml", ".err")]
ev = C.defaultdict(list); W = []; Y = C.defaultdict(list); t0, t1 = (A[0] + .6) * 1e9, B[0] * 1e9
for f in os.listdir(d):
    b = open(f"{d}/{f}", "rb").read()
    for t, k, s, x, y in struct.iter_unpack("5Q", b[:len(b) // 40 * 40]):
        th, k = k >> 16, chr(k & 255) + chr(k >> 8 & 255); e = (t, x, y, th, f)
        if k in ("c0", "c1", "s1"): ev[k, s, x].append(e)
        if k in ("l0", "l1", "sv", "fr"): ev[k, s, f].append(e)
        if k == "sv": ev["who", s, f] = []
        if k == "an": ev[k, x, f].append(e)
        if k == "c2" and y: W.append((t, s, x))
        if k in ("yl", "ys"): Y[k, f].append((t, t - x))
        if k in ("lt", "so"): Y[k, f].append((t, x))
shutil.rmtree(d); who = C.defaultdict(list)
for k, v in ev.items():
    v.sort()
    if k[0] == "who": who[k[1]].append(k[2])
def before(k, t):
    i = bisect.bisect(ev[k], (t + 1,)); return ev[k][i - 1 if i else 1 << 60]
after = lambda k, t: ev[k][bisect.bisect(ev[k], (t,))]
def having(k, t, i):
    j = bisect.bisect(ev[k], (t,))
    while ev[k][j][1] < i: j += 1
    return ev[k][j]
W.sort(); t0, t1 = W[0][0] + .8e9, W[-1][0] - .2e9; span = (t1 - t0) / 1e9
first = min(f for v in who.values() for f in map(int, v)); R = C.defaultdict(list); n = eng = now = early = 0
for c2, s, c in W:
    if not t0 < c2 < t1 or len(who[s]) < 3: continue
    try:
        c1 = before(("c1", s, c), c2)[0]; c0 = before(("c0", s, c), c1)[0]; s1, _, s0, th, L = after(("s1", s, c), c1)
        if rig != "cluster" and int(L) != first: continue
        sv, i, is_now, th1, _ = after(("sv", s, L), s1); an, _, _, th2, _ = ev["an", s0, L][0]
        P = {f: [having((k, s, f), sv, i)[0] for k in ("sv", "l0", "l1")] for f in who[s]}
    except IndexError: continue
    n += 1; eng += 2 in (th, th1, th2); now += is_now; ends = sorted(v[2] for v in P.values()); early += an < ends[2]
    S = [("gate", c1 - c0), ("req", s0 - c1), ("take", s1 - s0), ("lead", sv - s1), ("Lq", P[L][1] - sv), ("Lf", P[L][2] - P[L][1])]
    for f in set(P) - {L}: S += [("hop", P[f][0] - sv), ("Fq", P[f][1] - P[f][0]), ("Ff", P[f][2] - P[f][1])]
    for k, v in S + [("two", ends[1] - sv), ("three", ends[2] - sv), ("commit", an - sv), ("ans", c2 - an), ("all", c2 - c0)]: R[k].append(v)
q = lambda v: f"{sorted(v)[len(v)//2]//1000}/{sorted(v)[len(v)*9//10]//1000}" if v else "-"
w = r["write_latency_us"]; n = max(n, 1); D = B[0] - A[0]
print(*sys.argv[1:], f"| {100*r['within_slo']:.2f} W{w['p50']}/{w['p99']} ok{100*r.get('writes_within_slo', 0):.0f} 10ms{100*r['writes_within_10ms']:.1f} st{100*(r.get('steal_share') or 0):.1f} now{100*now//n}",
      *([f"eng{100*eng//n} early{100*early//n}", *(k + q(v) for k, v in R.items())] if V else []))
if V > 1:
    out = []
    for f in sorted({k[1] for k in Y}, key=int)[:2]:
        for k in "yl", "ys", "lt":
            v = [x for t, x in Y[k, f] if t0 < t < t1]; out.append(f"{k}{len(v)/span:.0f}x{q(v)}")
    T = C.defaultdict(lambda: [0, 0, 0]); rank = {p: i for i, p in enumerate(sorted({k[0] for k in A[1]}, key=int))}
    for k, a in A[1].items():
        i, c = rank[k[0]], re.sub(r"store-|oncue-|-?\d+$", "", k[2]) or "core"
        if k in B[1] and (rig == "cluster" and c != "core" or rig != "cluster" and (i in (1, 2) or i == 0 and c != "core" or c == "neighbours")):
            for j in range(3): T[c + "'" * (i in (1, 2) and rig != "cluster")][j] += B[1][k][j] - a[j]
    idle = [f"{(b[3] + b[4] - a[3] - a[4]) / D:.0f}" for a, b in zip(A[3], B[3])]
    print(" ", *out, f"dev w{(B[2][4]-A[2][4])/D:.0f} f{(B[2][15]-A[2][15])/D:.0f} idle", *idle, "run+wait%", *(f"{k}{v[0]/D/1e7:.0f}+{v[1]/D/1e7:.0f}" for k, v in sorted(T.items(), key=lambda i: -sum(i[1][:2]))[:8]))
