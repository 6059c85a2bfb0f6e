#!/usr/bin/env python3
"""scale.py SPEC...: 3 servers of K CPUs each, 4 x W writers (default 128) on 8 other CPUs. SPEC is oncue:K[:ENV=V] or etcd:K. Prints thousands saved a second, median ms, and CPU a write."""
import os, re, shutil, subprocess as sp, sys, tempfile, time
if "INSIDE" not in os.environ: os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
here, bins = tempfile.mkdtemp(), os.path.abspath(os.environ.get("BINS", "target/release"))
os.mkdir(here + "/data"); os.symlink(bins, here + "/bin"); shutil.copy(os.path.dirname(os.path.abspath(__file__)) + "/rig.py", here); sys.path.insert(0, here)
import rig
rig.Oncue.flushes = rig.Etcd.flushes = lambda self: 0
spawn = rig.Cluster.spawn
for spec in sys.argv[1:]:
    system, k, *env = spec.split(":"); k = int(k); P = int(dict(e.split("=") for e in env).get("P", 4))
    rig.Cluster.spawn = lambda self, c, **e: spawn(self, f"taskset -c {8 + 8 * len(self.servers)}-{7 + k + 8 * len(self.servers)} {c}" + f" --threads {k}" * (system == "oncue"), **e)
    with rig.Etcd() if system == "etcd" else rig.Oncue("oncue", "oncue", **dict(e.split("=") for e in env)) as c:
        load = f"etcdload {c.target}" if system == "etcd" else f"writeload closed oncue {c.target}"
        ps = [sp.Popen(f"taskset -c 0-7 {bins}/{load} {dict(e.split(chr(61)) for e in env).get(chr(87), 128)} 1.5".split(), stdout=sp.PIPE, text=True) for _ in range(P)]
        [p.stdout.readline() for p in ps]; before = c.counts(); lines = [p.stdout.readline() for p in ps]; after = c.counts(); [p.wait() for p in ps]
    total = lambda key: sum(float(re.search(key + r"=([\d.]+)", l)[1]) for l in lines)
    print(f"{spec}={total('saved') / 1500:.0f}k,{total('p50_us') / 1000 / P:.2f}ms,{(after['cpu_us'] - before['cpu_us']) / total('saved'):.0f}us,f{(total('busy%') + total('timeout%')) / P:.1f}", end=" ", flush=True)
print(); shutil.rmtree(here)
