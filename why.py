#!/usr/bin/env python3
"""why.py COMMAND...: runs a flood, and says where each write that timed out had waited."""
import collections, os, re, shutil, subprocess as sp, sys, tempfile
G = os.environ.get; C = collections.Counter
d = G("OLD") or tempfile.mkdtemp(dir="/dev/shm"); os.environ["ONCUE_TR"] = d
if not G("OLD"):
    o = sp.run(sys.argv[1:], capture_output=True, text=True); o = o.stdout + o.stderr
    print(*(f"{int(a)//1000}k/{b}/{c}" for a, b, c in re.findall(r"(\d+) saved a second; +([\d.]+)% busy, +([\d.]+)%", o)), *re.findall(r"stalled for (\d+%)", o), o.strip().split("\n")[-1].split(":")[0][:80])
T, S, R, A = [], collections.defaultdict(list), C(), []
L = lambda: (l.split() for f in os.listdir(d) for l in open(d + "/" + f) if l[-1] == "\n")
for w in L():
    if w[1] == "T": T.append(w)
    elif w[1] in "RZ": R[w[2]] += 1
    elif w[1] == "D" and int(w[3]) > 15000: R[w[2]] += 1
    elif w[1] == "A":
        if w[5][:2] == "ok": A += [int(w[0]) - int(w[4])] * int(w[5][2:]); R["ok"] += 1
        else: R[w[5].replace("Refused(", "")[:5]] += 1
ids = {w[2] for w in T}
for w in L():
    if w[1] == "S" and w[2] in ids: S[w[2]].append(w)
left, where, when = C(), C(), C()
for t, _, id, n, of, attempts, born in T:
    t, n, born = int(t), int(n), int(born); left[(t - born) // 5000 * 5] += n; when[t // 100000] += n
    ok = sorted((int(s[3]), int(s[4]), int(s[0])) for s in S[id] if s[5] == "None")
    if not ok: where["refused" if S[id] else "unseen"] += n; continue
    a, k, e = ok[0]
    where[max((a - born, "resent" if any(int(s[3]) < a for s in S[id]) else "there"), (min(e, t) - a, "held"), (t - e, "back"))[1]] += n
A.sort(); f = lambda c: " ".join(f"{k}:{v}" for k, v in sorted(c.items()))
print(" left", f(left), "|", f(where), "| bursts", len(when), [v for _, v in when.most_common(3)], "\n ms", [A[int(len(A) * q)] // 1000 for q in (.5, .9, .99, .999)], f(R))
print(d) if G("KEEP") else shutil.rmtree(d)
