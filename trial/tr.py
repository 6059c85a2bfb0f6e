#!/usr/bin/env python3
"""tr.py slice|full|cluster|writes [K=V...]: the stages of a write, as p50/p90 in us, for each of VARS=mask,mask,...
SECS=n, ONCUE=path, FLAGS=..., V=0|1|2, SLOW=us lists slower writes, PERF=file profiles the spare CPUs."""
import bisect, collections as C, glob, json, os, re, shutil, struct, subprocess as sp, sys, tempfile, time
d = tempfile.mkdtemp(dir="/dev/shm"); E = os.environ; E["ONCUE_TR"] = d
E.update(a.split("=", 1) for a in sys.argv[2:]); rig = sys.argv[1]; V = int(E.get("V", 2)); secs = int(E.get("SECS", 4))
VARS = E.get("VARS", "0").split(","); off = time.time_ns() - time.monotonic_ns()
def var(t): n, r = divmod(t + off, 100_000_000); return VARS[n % len(VARS)] if len(VARS) == 1 or r > 16e6 else None
text = open(f"workloads/{'writes' if rig == 'writes' else 'peak'}.toml").read()
if rig != "full": text = text.replace("keys_per_server = 250000", "keys_per_server = 25000")
open(d + ".toml", "w").write(text)
flags = {"cluster": "--on cluster --servers 8 --scale 0.7", "writes": "--on slice"}.get(rig, "--on slice --copies 16 --bundles cover")
p = sp.Popen(f"{E.get('ONCUE', 'target/release/oncue')} bench {d}.toml {flags} {E.get('FLAGS', '')} --seconds {secs} --json {d}.json".split(), stdout=sp.DEVNULL, stderr=open(d + ".err", "w"))
def snap():
    s = {}
    for pid in os.listdir(d):
        for t in glob.glob(f"/proc/{pid}/task/*"):
            try: s[pid, t, open(t + "/comm").read().strip()] = list(map(int, open(t + "/schedstat").read().split()))
            except OSError: pass
    return time.monotonic(), s, list(map(int, open("/sys/block/vda/stat").read().split())), [list(map(int, l.split()[1:])) for l in open("/proc/stat") if re.match(r"cpu(0|1|31) ", l)]
def began():
    for f in glob.glob(d + "/*"):
        with open(f, "rb") as h:
            h.seek(max(0, os.path.getsize(f) // 40 - 20) * 40); b = h.read(800)
            if any(e[1] & 0xffff == 0x3263 for e in struct.iter_unpack("5Q", b[:len(b) // 40 * 40])): return True
while p.poll() is None and not began(): time.sleep(.05)
if p.poll() is not None: sys.exit(open(d + ".err").read()[-300:])
def toggle():
    """Masks from 256 up are scheduling policies, set from outside."""
    import ctypes; os.sched_setaffinity(0, {0, 1, 31}); os.sched_setscheduler(0, 1, os.sched_param(2)); libc = ctypes.CDLL(None)
    T = [(int(t.split("/")[-1]), c) for _, t, c in snap()[1]]
    T = [(t, c, os.getpriority(0, t)) for t, c in T if 1 < len(os.sched_getaffinity(t)) and (rig != "slice" or 0 in os.sched_getaffinity(t)) and re.match(r"store-(log|copies|timers|engine|links)|oncue-\d", c)]
    while p.poll() is None:
        time.sleep(.1001 - time.time() % .1); m = int(VARS[time.time_ns() // 100_000_000 % len(VARS)])
        for t, c, nice in T:
            a = (0, nice if c == "store-copies" else 0, 0, 0)
            if c == "store-copies":
                if m & 1024: a = (5, nice, 0, 0)
                if m & 2048: a = (3, nice, 0, 0)
                if m & 262144: a = (0, 10, 0, 0)
                if m & 8192: a = (a[0], nice, 0, 30_000_000)
            elif m & 1 << 21: a = (0, 0, 0, 0)
            elif m & 1 << 22 and c == "store-timers": a = (0, 0 if m & 512 else -10, 0, 100_000)
            elif c == "store-log": a = (0, -3 if m & 256 else 0 if m & 512 else -10, 0, 100_000)
            elif m & 16384 and c.startswith("store-"): a = (0, -10, 0, 100_000)
            elif m & 4096: a = (0, -10 if m & 32768 else 0, 0, 100_000)
            libc.syscall(314, t, struct.pack("IIQiIQQQ", 48, a[0], 0, *a[1:], 0, 0), 0)
if any(int(m) >= 256 for m in VARS): import threading; threading.Thread(target=toggle, daemon=True).start()
time.sleep(.5); A = snap()
if "PERF" in E: sp.run(f"perf record -q -g -F 4000 -C 0,1,31 -o {E['PERF']} sleep 1".split())
time.sleep(max(0, A[0] + secs - 1 - time.monotonic())); B = snap(); p.wait()
r = json.load(open(d + ".json")); [os.remove(d + e) for e in (".json", ".toml", ".err")]
ev = C.defaultdict(list); W = []; Y = C.defaultdict(list)
for f in os.listdir(d):
    b = open(f"{d}/{f}", "rb").read()
    for t, k, s, x, y in struct.iter_unpack("5Q", b[:len(b) // 40 * 40]):
        th, k = k >> 16, chr(k & 255) + chr(k >> 8 & 255); e = (t, x, y, th, f)
        if k in ("c0", "c1", "s1"): ev[k, s, x].append(e)
        elif k in ("l0", "l1", "sv", "fr", "sd"): ev[k, s, f].append(e)
        elif k == "an": ev[k, x, f].append(e)
        elif k == "c2" and y: W.append((t, s, x))
        elif k[0] == "y" or k == "lt": Y[k, f].append((t, t - x))
        elif k == "so": Y[k, f].append((t, 0))
        if k == "sv": ev["who", s, f] = []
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
pids = sorted({f for v in who.values() for f in v}, key=int); R = C.defaultdict(lambda: C.defaultdict(list)); slow = []
for c2, s, c in W:
    if not t0 < c2 < t1 or len(who[s]) < 3: continue
    try:
        c1 = before(("c1", s, c), c2)[0]; c0 = before(("c0", s, c), c1)[0]; s1, _, s0, th, L = after(("s1", s, c), c1)
        if rig != "cluster" and L != pids[0]: continue
        sv, i, is_now, th1, _ = after(("sv", s, L), s1); an, _, _, th2, _ = ev["an", s0, L][0]
        P = {f: [having((k, s, f), sv, i)[0] for k in ("sv", "l0", "l1")] for f in who[s]}
        for f in P: P[f].append(after(("sd", s, f), P[f][2])[0])
    except IndexError: continue
    ends = sorted(v[2] for v in P.values())
    S = [("gate", c1 - c0), ("req", s0 - c1), ("take", s1 - s0), ("lead", sv - s1), ("Lq", P[L][1] - sv), ("Lf", P[L][2] - P[L][1]), ("Lr", P[L][3] - P[L][2])]
    for f in set(P) - {L}: S += [("hop", P[f][0] - sv), ("Fq", P[f][1] - P[f][0]), ("Ff", P[f][2] - P[f][1]), ("Fr", P[f][3] - P[f][2])]
    S += [("two", ends[1] - sv), ("three", ends[2] - sv), ("commit", an - sv), ("ans", c2 - an), ("all", c2 - c0)]
    try:
        for f in set(P) - {L}: fr, _, at, *_ = before(("fr", s, f), P[f][0]); S += [("h1", at - sv), ("h2", fr - at), ("h3", P[f][0] - fr)]
        fr, _, at, *_ = before(("fr", s, L), an)
        if P[L][2] < ends[2] < at: S += [("a1", at - ends[2]), ("a2", fr - at), ("a3", an - fr)]
    except IndexError: pass
    if c2 - c0 > 1000 * int(E.get("SLOW", 1e9)): slow.append(f"{(c0-t0)/1e6:.1f}ms " + " ".join(f"{k}{v//1000}" for k, v in S if v > 1e6))
    for k, v in S + [("ack", an - ends[2]), ("%eng", 2 in (th, th1, th2)), ("%now", is_now), ("%early", an < ends[2]), ("%Llast", P[L][2] == ends[2]), ("%2ms", c2 - c0 < 2e6), ("%10ms", c2 - c0 < 1e7)]: R[var(c0)][k].append(v)
q = lambda v: f"{sorted(v)[len(v)//2]//1000}/{sorted(v)[len(v)*9//10]//1000}" if v else "-"
w = r["write_latency_us"]; D = B[0] - A[0]
print(*sys.argv[1:], f"| {100*r['within_slo']:.2f} W{w['p50']}/{w['p99']} ok{100*r.get('writes_within_slo', 0):.0f} 10ms{100*r['writes_within_10ms']:.1f} st{100*(r.get('steal_share') or 0):.1f}")
for m in dict.fromkeys(VARS):
    share = span * VARS.count(m) / len(VARS) * (.84 if len(VARS) > 1 else 1)
    print(f"[{m}]", *(f"{k[1:]}:{100*sum(v)/len(v):.1f}" if k[0] == "%" else k + q(v) for k, v in R[m].items() if V or k in ("all", "%2ms", "%10ms", "Lf", "Lq", "Ff", "hop", "three")))
    if V > 2: print("    means", *(f"{k}{sum(min(x, 3e6) for x in v)/len(v)/1e3:.0f}" for k, v in R[m].items() if k[0] != "%"))
    if V > 1: print("   ", *(f"{k}{chr(39)*n}{len(v)/share:.0f}x{q(v)}" for n, f in enumerate(pids[:2]) for k in sorted({k for k, _ in Y}) if (v := [x for t, x in Y[k, f] if t0 < t < t1 and var(t) == m])))
if V:
    T = C.defaultdict(lambda: [0, 0, 0]); rank = C.defaultdict(lambda: 99, {p: i for i, p in enumerate(pids)})
    for k, a in A[1].items():
        i, c = rank[k[0]], re.sub(r"store-|oncue-|-?\d+$", "", k[2]) or "core"
        if k in B[1] and (rig == "cluster" and c != "core" or rig != "cluster" and (i in (1, 2) or i == 0 and c != "core" or c == "neighbours")):
            for j in range(3): T[c + "'" * (i in (1, 2) and rig != "cluster")][j] += B[1][k][j] - a[j]
    idle = [f"{(b[3] + b[4] - a[3] - a[4]) / D:.0f}" for a, b in zip(A[3], B[3])]
    print(f"  dev w{(B[2][4]-A[2][4])/D:.0f} f{(B[2][15]-A[2][15])/D:.0f} idle", *idle, "run+wait%/wakes", *(f"{k}{v[0]/D/1e7:.0f}+{v[1]/D/1e7:.0f}/{v[2]/D:.0f}" for k, v in sorted(T.items(), key=lambda i: -sum(i[1][:2]))[:11]))
for line in slow[:25]: print(line)
if "LONG" in E:
    out = []
    for n, f in enumerate(pids[:3]):
        Y["yd", f].sort()
        for t, x in Y["yl", f]:
            inner = Y["yd", f][bisect.bisect(Y["yd", f], (t - x,)):bisect.bisect(Y["yd", f], (t,))]
            if t0 < t < t1 and (len(inner) > 1 or x > 1000 * int(E["LONG"])): out.append((t - x, f"{(t-x-t0)/1e6:.0f}:s{n}={x//1000}{[y//1000 for _, y in inner]}".replace(" ", "")))
    print("long batches:", *(s for _, s in sorted(out)[:40]))
