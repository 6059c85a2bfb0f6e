#!/usr/bin/env python3
"""hit_ratio.py [ONCUE] [MIB] [RUN...]: a volatile cache on one server, beside memcached.

Each gets the same reads, and is given every value that it misses. Keys are drawn by Zipf's law from
ten times as many as fit. In the runs with scans, a fifth of the reads are runs of keys that are read
once. Every value is checked. The first half of each run is not counted. memcached runs twice: with
oncue's quota, and with as much as oncue's server really grew by.
"""
import contextlib, itertools, json, random, socket, subprocess, sys, tempfile, time

ONCUE = sys.argv[1] if sys.argv[1:] else "target/release/oncue"
MIB = int(sys.argv[2]) if sys.argv[2:] else 64
BATCH = 500
# The skew, the least and the greatest size of a value, and whether there are scans.
RUNS = [(0.99, 400, 400, False), (0.99, 400, 400, True), (0.8, 50, 250, True), (0.99, 100, 4000, True)]


@contextlib.contextmanager
def running(*words):
    with subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()
            process.wait()


@contextlib.contextmanager
def oncue(mib):
    flags = "--servers", 1, "--volatile", "--quota-mib", mib, "--timeout-ms", 5000
    with tempfile.TemporaryDirectory() as folder, running(ONCUE, "up", "--dir", folder, *flags) as up:
        assert b"ready\n" in up.stdout
        with open(f"{folder}/cluster.json") as file:
            nodes = json.load(file)
        host, port = nodes["gateways"][0]["memcached"].split(":")
        yield (host, int(port)), nodes["servers"][0]["pid"]


@contextlib.contextmanager
def memcached(mib):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = probe.getsockname()
    with running("memcached", "-u", "nobody", "-l", address[0], "-p", address[1], "-m", mib) as server:
        time.sleep(1)
        yield address, server.pid


def resident_mib(pid):
    with open(f"/proc/{pid}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("RssAnon")) / 1024


def trace(skew, held, has_scans):
    weights = list(itertools.accumulate(rank ** -skew for rank in range(1, 10 * held + 1)))
    keys = random.Random(1).choices(range(10 * held), cum_weights=weights, k=20 * held)
    return [10 * held + at if has_scans and at // held % 5 == 0 else key for at, key in enumerate(keys)]


def measure(system, mib, keys, value_of):
    with system(mib) as (address, pid), socket.create_connection(address) as peer, peer.makefile("rb") as replies:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        before, misses = resident_mib(pid), 0
        for first in range(0, len(keys), BATCH):
            missing = dict.fromkeys(keys[first:first + BATCH])
            peer.sendall(b"get " + b" ".join(b"key:%012d" % key for key in missing) + b"\r\n")
            while (line := replies.readline()) != b"END\r\n":
                key = int(line.split()[1][4:])
                assert replies.readline()[:-2] == value_of(key)
                del missing[key]
            misses += len(missing) if first >= len(keys) / 2 else 0
            values = ((key, value_of(key)) for key in missing)
            peer.sendall(b"".join(b"set key:%012d 0 0 %d\r\n%s\r\n" % (key, len(it), it) for key, it in values))
            assert all(replies.readline() == b"STORED\r\n" for _ in missing)
        return system.__name__, 1 - 2 * misses / len(keys), round(resident_mib(pid) - before)


for skew, least, most, has_scans in [RUNS[int(it)] for it in sys.argv[3:]] or RUNS:
    value_of = lambda key: (b"%d" % key).ljust(least + key * 7919 % (most - least + 1), b".")
    keys = trace(skew, (MIB << 20) // ((least + most) // 2 + 56), has_scans)
    ours = measure(oncue, MIB, keys, value_of)
    results = [ours] + [measure(memcached, mib, keys, value_of) for mib in (MIB, ours[2])]
    results = ", ".join("{} {:.2%} in {} MiB".format(*it) for it in results)
    print(f"Zipf {skew}, {least} to {most} bytes{', scans' * has_scans}: {results}", flush=True)
