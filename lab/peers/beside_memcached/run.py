#!/usr/bin/env python3
"""run.py ONCUE [KEYS]: times the gateway, a backup and a restore beside memcached, on loopback.

Run it from the project's root. It needs go, memcached and openssl.
"""
import contextlib, json, pathlib, socket, subprocess, sys, tempfile, time

ONCUE = pathlib.Path(sys.argv[1]).resolve()
KEYS = (sys.argv[2:] or [1_000_000])[0]
CLIENT = pathlib.Path(__file__).resolve().with_name("client.go")
WORKLOAD = pathlib.Path("workloads/demo.toml").resolve()


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{words[:2]}: {done.stderr[-600:]}")
    return done.stdout.strip()


def timed(*words):
    started = time.monotonic()
    run(*words)
    return f"{time.monotonic() - started:.1f}s"


@contextlib.contextmanager
def started(*words, stdout=subprocess.DEVNULL):
    process = subprocess.Popen(list(map(str, words)), stdout=stdout, stderr=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def listening(*words):
    """The last word is the flag that takes the address."""
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = "%s:%d" % probe.getsockname()
    with started(*words, address):
        time.sleep(1)
        yield address


@contextlib.contextmanager
def cluster(folder, *flags):
    """Three servers. Gives their first gateway."""
    with started(ONCUE, "up", "--dir", folder, *flags, stdout=subprocess.PIPE) as up:
        assert b"ready\n" in up.stdout
        yield json.loads(pathlib.Path(folder, "cluster.json").read_text())["gateways"][0]


def time_protocols(name, plain, tls):
    print(name, *(f"{it} {run('./client', plain, 'text', KEYS, it)}" for it in ("load", "dump")))
    for protocol in "text", "binary":
        print(name, protocol, run("./client", plain, protocol, KEYS, "time"))
    with tls as address:
        print(name, "tls", run("./client", address, "tls", KEYS, "time"), flush=True)


def time_gateway(name, gateway):
    words = list(gateway["command"])
    for flag in {"--listen", "--http"} & set(words):
        del words[words.index(flag):words.index(flag) + 2]
    files = "--tls-certificate-file", "certificate", "--tls-private-key-file", "key"
    time_protocols(name, gateway["memcached"], listening(*words, *files, "--listen"))


def time_pages(name, meanwhile):
    words = "--on cluster --cluster durable/cluster.json --seconds 5 --json report".split()
    with started(ONCUE, "bench", WORKLOAD, *words, "--seed", time.time_ns() % 10**6) as bench:
        while bench.poll() is None:
            meanwhile()
    assert bench.returncode == 0
    report = json.loads(pathlib.Path("report").read_text())
    shares = (f"{100 * report[it]:.2f}" for it in ("within_slo", "pages_whole_5ms", "writes_within_10ms"))
    print(name, *shares, report["latency_us"]["p999"], report["offered"], report["wrong"], flush=True)


with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
    run("env", f"GOCACHE={scratch}/go", "go", "build", "-o", "client", CLIENT)
    run(*"openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate".split(),
        "-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost")
    print("lone get us, lone set us, requests/s on 64 connections, their p99.9 us")
    memcached = "memcached -u root -m 2048 -t 4".split()
    tls = "-Z", "-o", "ssl_chain_cert=certificate,ssl_key=key"
    with listening(*memcached, "-l") as plain, listening(*memcached, *tls, "-l") as secure:
        run("./client", secure, "tls", KEYS, "load")
        time_protocols("memcached", plain, contextlib.nullcontext(secure))
    with cluster("volatile", "--volatile") as gateway:
        time_gateway("volatile", gateway)
    backup = ONCUE, "backup", "backup", "--map", "durable/map.toml"
    unpaced = "--rate-mib", 100_000
    with cluster("durable", "--benchmarks") as gateway:
        time_gateway("durable", gateway)
        print("backup", timed(*backup), "unpaced", timed(*backup, *unpaced))
        pathlib.Path("backup").rename("first")
        print("% of calls, pages and writes in time, p99.9 us, calls, wrong")
        time_pages("alone", lambda: time.sleep(0.1))
        with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
            time_pages("backups to memory", lambda: run(ONCUE, "backup", f"{memory}/it", *backup[3:]))
        time_pages("backups to the servers' disk", lambda: run(*backup))
    with cluster("restored"):
        restore = ONCUE, "restore", "first", "--map", "restored/map.toml"
        print("restore", timed(*restore), "unpaced", timed(*restore, "--replace", *unpaced))
