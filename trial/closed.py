#!/usr/bin/env python3
"""closed.py SPEC...: BIN:CPUS:direct|gw:CLIENTS:PIPELINE[:K=V]. Three servers, 30 shards, closed loop; thousands saved a second, median, servers' CPU a write."""
import glob, os, re, shutil, subprocess as sp, sys, tempfile, time, urllib.request
if "INSIDE" not in os.environ: os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
sp.run("ip link set lo up".split()); W = os.environ.get("WRITELOAD", "writeload")
for spec in sys.argv[1:]:
    B, k, kind, n, pipe, *env = spec.split(":"); k = int(k); d = tempfile.mkdtemp(); m = tempfile.mkdtemp(dir="/dev/shm"); E = os.environ | dict(e.split("=") for e in env); ps = []; S = float(E.get('S', 2)); NV = max(e.count(',') + 1 for e in env + [''])
    run = lambda w: sp.run([B, *w.split()], check=True, capture_output=True)
    spawn = lambda c: ps.append(sp.Popen(c.split(), stdout=sp.DEVNULL, stderr=sp.DEVNULL, env=E))
    try:
        run(f"config map --shards 30 {d}/map.toml " + " ".join(f"s{i}=127.0.0.1:{26000 + i}" for i in range(3)))
        if not os.path.exists(d + "/secret"): run(f"secret new {d}/secret")
        for i in range(3): spawn(f"taskset -c {8 + 8 * i}-{7 + k + 8 * i} {B} serve --map {d}/map.toml --name s{i} --data-dir {d}/s{i} --memory-dir {m} --http 127.0.0.1:{26010 + i} --threads {k}")
        run(f"cluster found --map {d}/map.toml")
        for _ in range(200):
            try: [urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{26010 + i}/ready") for i in range(3)]; break
            except Exception: time.sleep(.05)
        if kind == "gw": spawn(f"taskset -c 4-7 {B} gateway --map {d}/map.toml --listen 127.0.0.1:26019"); time.sleep(.7)
        target = "memcached 127.0.0.1:26019" if kind == "gw" else f"oncue {d}/map.toml"
        cpu = lambda: sum(int(open(t).read().split()[0]) for p in ps[:3] for t in glob.glob(f"/proc/{p.pid}/task/*/schedstat")) / 1e3
        steal = lambda: int(open("/proc/stat").read().split()[8])
        L = [sp.Popen(f"taskset -c 0-{3 if kind == 'gw' else 7} {W} closed {target} {n} {S} {pipe}".split(), stdout=sp.PIPE, text=True) for _ in range(4)]
        [p.stdout.readline() for p in L]; a, s = cpu(), steal(); lines = [p.stdout.readline() for p in L]; b = cpu(); [p.wait() for p in L]
        total = lambda key: sum(float(re.search(key + r"=([\d.]+)", l)[1]) for l in lines)
        print(f"{os.path.basename(spec)} {total('saved') / S / 1000:.0f}k {total('p50_us') / 4000:.2f}ms {(b - a) / total('saved'):.1f}us failed{(total('busy%') + total('timeout%')) / 4:.1f} steal{(steal() - s) / 32 / S:.1f}", *(f"{sum(sum(eval(l[:l.index(chr(93)) + 1])[v::NV]) for l in lines) * NV / S / 700:.0f}" for v in range(NV) if NV > 1), flush=True)
    finally:
        for p in ps: p.kill(); p.wait()
        shutil.rmtree(d); shutil.rmtree(m)
