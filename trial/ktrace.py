#!/usr/bin/env python3
"""ktrace.py [-v]: one second of the scheduler's and the disk's events, under peak on the cluster of 8. Times are p50/p90/p99 in us."""
import collections as C, json, os, re, subprocess as sp, sys, time
if not os.path.exists("/sys/kernel/tracing/instances"): sp.run("mount -t tracefs none /sys/kernel/tracing".split(), check=True)
T = f"/sys/kernel/tracing/instances/flush{os.getpid()}"; os.mkdir(T)
def put(f, v): open(f"{T}/{f}", "w").write(v)
out = f"/dev/shm/kt{os.getpid()}.json"
try:
    put("buffer_size_kb", "12000"); put("trace_clock", "mono")
    for e in "sched/sched_switch sched/sched_waking block/block_rq_issue block/block_rq_complete".split(): put(f"events/{e}/enable", "1")
    sp.run(f"{os.environ.get('ONCUE', 'target/release/oncue')} bench workloads/peak.toml --on cluster --servers 8 --scale {os.environ.get('SC', .8)} --seconds 4 --json {out}", shell=True, capture_output=True)
    put("tracing_on", "0"); lines = open(T + "/trace").readlines()
finally: os.rmdir(T)
r = json.load(open(out)); os.remove(out)
pat = re.compile(r"\s*(.+)-(\d+)\s+\[(\d+)\] \S+\s+([\d.]+): (\w+): (.*)")
end = next(float(pat.match(l)[4]) for l in reversed(lines) if "store-log" in l[:24] and "block_rq_issue" in l)
kind = lambda c: "kblockd" if re.match(r"kworker.*H", c) else "kworker" if c[:7] == "kworker" else re.sub(r"[-/]?\d+$|store-|oncue-", "", c)
spare = (0, 1, 2, 31); woke, wait, ran, on, dev, issued, sleeps, began, whole = {}, C.defaultdict(list), C.defaultdict(list), {}, C.defaultdict(list), {}, C.Counter(), {}, []
keep = []
for l in lines:
    m = pat.match(l)
    if not m or not end - 3 < float(m[4]) < end - 1: continue
    keep.append(l); cpu, t, e, a = int(m[3]), float(m[4]) * 1e6, m[5], m[6]
    if e == "sched_waking":
        c, p = re.match(r"comm=(.*) pid=(\d+)", a).groups(); woke[p] = t
        if c == "store-log": began.setdefault(p, t)
    elif e == "sched_switch":
        pc, pp, st, nc, np = re.match(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)", a).groups()
        where = "" if cpu in spare else "@poll"
        if cpu in on and pp != "0": ran[kind(pc) + where].append(t - on[cpu])
        on[cpu] = t; woke.pop(pp, 0)
        if st[0] == "R" and pp != "0": woke[pp] = t
        if np in woke: wait[kind(nc) + where].append(t - woke.pop(np))
        if pc == "store-log":
            sleeps[st[0]] += 1
            if st == "S" and pp in began: whole.append(t - began.pop(pp))
    else:
        w = a.split(); f = w[1][:2] == "FF"; key = f or re.search(r"(\d+) \+ (\d+)", a).groups()
        if e == "block_rq_issue": issued[key] = t
        elif key in issued: dev["flush" if f else "write"].append(t - issued.pop(key))
if "-v" in sys.argv: open("/tmp/s4/engine/trace.txt", "w").writelines(keep)
q = lambda v: f"{len(v) // 2}x" + "/".join(f"{sorted(v)[int(len(v) * p)]:.0f}" for p in (.5, .9, .99))
top = lambda d, n: sorted(d.items(), key=lambda i: -sum(i[1]))[:n * (1 + ("-v" in sys.argv))]
print(f"{100 * r['within_slo']:.2f} W{r['write_latency_us']['p50']} awake{q(whole)}", *(f"{k}{v // 2}" for k, v in sleeps.items()), *(k + q(v) for k, v in dev.items()))
print("WAIT", *(f"{k}:{q(v)}" for k, v in top(wait, 6)))
print("RAN", *(f"{k}:{sum(v) / 2e4:.0f}%,max{max(v):.0f}" for k, v in top(ran, 7)))
