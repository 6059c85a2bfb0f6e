#!/usr/bin/env python3
"""cg.py DIR GROUP ROOT_REGEX MIN [DEPTH]: call tree (needs frame pointers and PERF_FLAGS=-g), % of one CPU, of oncue's functions beneath the outermost match."""
import collections as C, os, pickle, re, sys
d = sys.argv[1]; pids = sorted({int(f.split(".")[0]) for f in os.listdir(d + "/t")})
if not os.path.exists(d + "/stacks"):
    S = C.Counter(); T = []; short = {}
    for b in os.popen(f"perf script -i {d}/perf.data --no-inline -F comm,pid,time,ip,sym 2>/dev/null").read().split("\n\n"):
        L = b.strip("\n").split("\n"); m = re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):", L[0])
        if not m or int(m[2]) not in pids: continue
        T.append(float(m[3])); st = []
        for l in L[1:]:
            a, _, s = l.strip().partition(" ")
            if len(a) == 16 and a[0] == "f": s = "[kernel]"
            if s not in short: short[s] = None if re.match(r"<?(core|std::(panic|thread|sys::backtrace)|alloc::(vec|raw_vec))::|<alloc::vec|\[unk", s) and "drop_in" not in s else re.sub(r"\b[a-z_0-9]+::(?=[\w<])", "", s)[:80]
            if short[s] and st[-1:] != [short[s]]: st.append(short[s])
        S["LFGC"[min(3, pids.index(int(m[2])))] + m[1], tuple(st[::-1])] += 1
    pickle.dump((S, (max(T) - min(T)) * 20), open(d + "/stacks", "wb"))
S, n = pickle.load(open(d + "/stacks", "rb")); root = re.compile(sys.argv[3]); tree = [0, {}]
for (g, st), c in S.items():
    if not g.startswith(sys.argv[2]): continue
    hits = [i for i, s in enumerate(st) if root.search(s)]
    if not hits: continue
    node = tree; node[0] += c
    for s in st[hits[0]:][:int((sys.argv + [99])[5])]: node = node[1].setdefault(s, [0, {}]); node[0] += c
def show(node, depth):
    for s, k in sorted(node[1].items(), key=lambda it: -it[1][0]):
        if k[0] / n >= float(sys.argv[4]): print(" " * depth + f"{k[0]/n:.1f} {s}"); show(k, depth + 1)
show(tree, 0)
