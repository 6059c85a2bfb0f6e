#!/usr/bin/env python3
"""gaps.py: what happened during the longest write gaps of `faults`."""
import collections, glob, json, os, shutil, subprocess as sp, sys, tempfile, random
d = tempfile.mkdtemp(dir="/dev/shm"); os.environ["ONCUE_TR"] = d; os.environ["ONCUE_GAPS"] = "1"
os.environ.update(a.split("=") for a in sys.argv[1:])
r = sp.run(f"{os.environ.get('ONCUE', 'target/release/oncue')} bench {os.environ.get('WL', 'workloads/faults.toml')} --on cluster --servers {os.environ.get('N', 8)} --scale 0.25 --seed {random.getrandbits(20)} --json {d}.json", shell=True, capture_output=True, text=True)
if r.returncode: print(r.stderr[-300:])
r = json.load(open(d + ".json")); os.remove(d + ".json")
E, name = [], {}
for f in glob.glob(d + "/*"):
    for l in open(f):
        w = l.split()
        if len(w) < 6: continue
        if w[1] == "Name": name[f] = "s" + w[3]
        E.append((int(w[0]), w[1], int(w[2]), int(w[3]), int(w[4]), int(w[5]), f))
shutil.rmtree(d); E.sort()
t0 = min(e[0] for e in E if e[1] == "Probe")
print(f"{100*r['within_slo']:.1f}", *(f"{f['kind'][:3]}{f['server']}@{f['at_seconds']:.1f}-{f['undone_at_seconds'] or 0:.1f}-{f['caught_up_at_seconds'] or 0:.1f}" for f in r["faults"][-2:]), end=" ")
seen = []
for g in r["write_gaps"]:
    if any(abs(g["at_seconds"] - s) < .1 for s in seen) or len(seen) >= int(os.environ.get("TOP", 3)): continue
    seen.append(g["at_seconds"]); a = t0 + g["at_seconds"] * 1e9; b = a + g["ms"] * 1e6; c, m = collections.Counter(), {}
    for t, k, s, x, y, th, f in E:
        if k[0] == "D":
            if t > a - 1e7 and t - x < b: key = name.get(f, "c") + k[1:] + "clet"[th]; m[key] = max(m.get(key, 0), x // 1000000)
        elif a - 1e7 < t < b and k not in ("Probe", "Name") and (k[0] != "C" or s == g["shard"]): c[name.get(f, "") + k] += 1
    print(f"|| {g['cache'][:2]}{g['shard']}@{g['at_seconds']:.2f}:{g['ms']:.0f}", *(f"{k}x{v}" for k, v in c.most_common(8)), *(f"{k}={v}" for k, v in sorted(m.items(), key=lambda i: -i[1])[:7]), end=os.environ.get("END", " "))
print()
