#!/usr/bin/env python3
"""gaps.py: what happened during the longest write gaps of `faults`."""
import collections, glob, itertools, json, os, shutil, subprocess as sp, sys, tempfile, random
os.environ.update(a.split("=") for a in sys.argv[1:]); G = os.environ.get
d = G("OLD") or tempfile.mkdtemp(dir="/dev/shm"); os.environ["ONCUE_TR"] = d
if not G("OLD"):
    r = sp.run(f"{G('ONCUE', 'target/release/oncue')} bench {G('WL', 'workloads/faults.toml')} --on cluster --servers {G('N', 8)} --scale 0.25 --seed {G('SEED', random.getrandbits(20))} --json {d}/.j", shell=True, capture_output=True, text=True)
    if r.returncode: print(r.stderr[-300:])
r = json.load(open(d + "/.j"))
E = sorted((int(w[0]), f, *w[1:]) for f in os.listdir(d) if f != ".j" for l in open(d + "/" + f) if l[-1] == "\n" for w in [l.split()])
t0, P = next(e[:2] for e in E if e[2] == "P"); E = [e for e in E if e[0] >= t0]
last, gaps = {}, []
for e in E:
    if e[1] == P and e[2] == "A" and e[6][:2] == "ok":
        gaps.append((e[0] - last.get(e[3], e[0]), e[0], e[3])); last[e[3]] = e[0]
Z = lambda k: max([int(e[4]) // 1000 for e in E if e[2:4] == ("Z", k)], default=0)
F = [e[3] for e in E if e[2] == "F"]
print(f"gap {r['write_gap_max_ms']:.0f} ok {100*r['within_slo']:.1f} rest told {Z('told')} own {Z('own')} floods {len(F)}", *F[:1])
seen = []
for g, end, sh in sorted(gaps)[::-1]:
    if any(abs(end - s) < 1e5 for s in seen): continue
    seen.append(end)
    if len(seen) > int(G("TOP", 2)): break
    W = [e for e in E if end - g < e[0] <= end]; D = collections.defaultdict(list); seq = []
    for e in W:
        if e[2] == "D": D[e[3]].append((int(e[4]) // 1000, e[1]))
        elif e[2] == "L" and e[3] == sh: seq.append("LEAD")
        elif e[1] != P: pass
        elif e[2] == "A" and e[3] == sh: seq.append(f"{e[6].replace('Refused(','')[:4]}@{e[4]}:{(e[0]-int(e[5]))//1000}"); at = e[0]
        elif e[2] == "Z" and seq and e[0] - globals().get("at", 0) < 100: seq.append(f"{e[3]}{int(e[4])//1000}")
    print(f" {g//1000}@{(end-g-t0)/1e6:.1f}", " ".join(k + f"x{n}" * (n > 1) for k, v in itertools.groupby(seq) for n in [len(list(v))])[-int(G("W", 130)):], "|",
          *(f"{k}{n}" for k, n in collections.Counter(e[3] for e in W if e[1:3] == (P, "R")).items()), *(f"{k}{max(v)[0]}/{len({p for _, p in v})}" for k, v in D.items()))
print(d) if G("KEEP") else shutil.rmtree(d)
