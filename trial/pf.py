#!/usr/bin/env python3
"""pf.py DIR N GROUP...: samples by symbol, as % of one CPU; a group is L, F or C (the crowd) and a thread-name prefix, as Lstore-engine."""
import collections as C, os, pickle, re, subprocess as sp, sys
d = sys.argv[1]; pids = sorted({int(f.split(".")[0]) for f in os.listdir(d + "/t")})
if not os.path.exists(d + "/perf.txt"): os.system(f"perf script -i {d}/perf.data -F comm,pid,time,ip,sym,dso > {d}/perf.txt 2>/dev/null")
S = C.defaultdict(C.Counter); T = []
for l in open(d + "/perf.txt"):
    m = re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+ (.*) \((.*)\)$", l)
    if not m: continue
    T.append(float(m[3])); p = int(m[2]); g = ("LFGC"[min(3, pids.index(p))] if p in pids else "X") + m[1]
    sym = ("[k]" if "kernel" in m[5] else "[libc]" if "libc" in m[5] else "") + re.sub(r"(oncue_\w+|core|alloc)::(\w+::)*", "", m[4])[:100]
    for w in sys.argv[3:]:
        if g.startswith(w): S[w][sym] += 1
n = (max(T) - min(T)) * 20
for w, c in S.items():
    print("==", w, f"{sum(c.values())/n:.1f} kernel {sum(v for k, v in c.items() if k[:3] == '[k]')/n:.1f} malloc {sum(v for k, v in c.items() if 'mi_' in k)/n:.1f}")
    for k, v in c.most_common(int(sys.argv[2])): print(f"{v/n:6.1f} {k}")
