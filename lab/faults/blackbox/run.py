#!/usr/bin/env python3
"""Breaks a real cluster under memcached clients, and checks all that they saw. Needs root and etcd.

It shares no code with oncue or its other tests.
"""

import argparse, collections, multiprocessing, os, pickle, random, re, shutil, signal, sys, tempfile, threading, time

sys.dont_write_bytecode = True

import check
from clients import KEYS_A_SECOND, LARGE_KEYS, Client, Connection, large_value, list_key
from cluster import Cluster
from mishaps import Mishaps

SCENARIOS = {
    "restarts": "kill kill pause cut lose_packets terminate terminate_all kill_all kill_gateway cut_gateway"
    " start_alone bounce_interface",
    "moves": "move repair",
    "stale-maps": "forget_founders rewind_founders forget_replicas",
    "bad-disks": "spoil_two_disks spoil_two_disks power_cut interrupt_recovery",
    "old-homes": "believe_old_file believe_silence believe_alone believe_during_repair believe_old_etcd trust_founders",
    "odd-disks": "harm_beside_a_dead_server " * 8 + "mix_up_disks restart_beside_a_dead_server",
    "odd-moves": "harm_a_mover",
    "mistakes": "blunder trust_clumsily trust_clumsily power_cut",
    # For a quiet machine: it also holds the record against the promised times.
    "times": "kill pause cut deafen cut_gateway terminate terminate rotate",
}
SERVERS = 6
OVERRUN_SECONDS = 100
OUTCOME_SECONDS = 0.05
RESUME_MS = 200
# A leader that is heard but cannot hear has not died. It holds up writes for "about half a second", and reads no longer
# than a dead one.
DEAF_RESUME_MS = 550
COUNTERS = ["deflected", "deferred", "refused", "unauthentic"]


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--oncue", default="target/release/oncue")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--faults", help="names from faults.py, setbacks.py or mishaps.py, instead of the scenario's")
    parser.add_argument("--direct-from", type=int, metavar="CPU", help="pins each server to two CPUs, on the direct path")
    parser.add_argument("--link-gbit", help="tells servers that their links are this slow, and adds clients that fill them")
    return parser.parse_args()


def flags_of(arguments, name):
    flags = ["--link-gbit", arguments.link_gbit] if arguments.link_gbit and name[0] == "s" else []
    if arguments.direct_from is not None and name[0] == "s":
        first = arguments.direct_from + 2 * int(name[1:])
        flags += ["--pin", f"{first},{first + 1}", "--datapath", "direct"]
    return flags


def inflict(faults, arguments):
    names, stop = (arguments.faults or SCENARIOS[arguments.scenario]).split(), threading.Event()

    def keep_rotating():
        while arguments.scenario != "times" and not stop.is_set():
            faults.rotate()

    threading.Thread(target=keep_rotating, daemon=True).start()
    time.sleep(1)
    for node in [*faults.cluster.servers, faults.cluster.etcd]:
        node.copy_disk()
    time.sleep(1)
    while True:
        for name in faults.random.sample(names, len(names)):
            if time.monotonic() > faults.began + arguments.seconds:
                return stop.set()
            getattr(faults, name)()
            faults.cluster.settle()
            time.sleep(1.2 if arguments.scenario == "times" else 0.2)


def report_times(calls, marks, is_overloaded):
    """For what followed each event: failures, when the last of them was sent, and the longest outcome."""
    singles = [call for call in calls if call.is_alone]
    findings = [("an outcome took over 50 ms", call) for call in calls if call.ended - call.sent > OUTCOME_SECONDS]
    for (at, text), (until, _) in zip(marks, marks[1:] + [(float("inf"), "")]):
        sent_then = [call for call in calls if at <= call.sent < until - OUTCOME_SECONDS]
        window = [call for call in sent_then if call.is_alone]
        failed = [call for call in window if call.outcome != "ok"]
        reads = sum(call.id is None for call in failed)
        last_ms = 1000 * (max((call.sent for call in failed), default=at) - at)
        longest_ms = 1000 * max((call.ended - call.sent for call in sent_then), default=0)
        print(f"{text:40} of {len(window):5}: {reads:3} reads and {len(failed) - reads:3} writes failed,"
              f" the last at {last_ms:4.0f} ms; longest {longest_ms:4.1f} ms")
        if is_overloaded or re.match("g. is cut off", text):
            continue
        if failed and re.search("SIGTERM|drained|rotated", text):
            findings.append(("a planned change failed a call", text))
        for call in failed:
            if 1000 * (call.sent - at) > (limit_ms := DEAF_RESUME_MS if call.id and "(daddr)" in text else RESUME_MS):
                findings.append((f"calls still failed after {limit_ms} ms", (text, call)))
    return findings


def report_counters(servers):
    """What the servers say of their last lives: which paths the run reached, and their waits for a core."""
    totals = collections.Counter()
    for line in "".join(server.fetch("/metrics") for server in servers).splitlines():
        if found := re.fullmatch(r'oncue_(\w+)(?:\{.*?(le="[^"]*")?\})? (\S+)', line):
            totals[found[1], found[2]] += float(found[3])
    print(", ".join(f"{totals[name + '_total', None]:.0f} {name}" for name in COUNTERS))
    waits = "service_core_wait_seconds_"
    late = totals[waits + "count", None] - totals[waits + "bucket", 'le="0.001"']
    assert totals[waits + "count", None] > 0, "the servers' metrics have changed their names"
    return [("a request waited over 1 ms for a core", late)] if late > 0 else []


def record(cluster, arguments):
    connection = Connection(cluster.gateways[0])
    for second in range(arguments.seconds + OVERRUN_SECONDS):
        keys = [list_key(second, number) for number in range(KEYS_A_SECOND)]
        connection.send([("set", key, b"") for key in keys])
        for key in [key for key in keys if connection.receive()[0] != "ok"]:
            connection.insist("set", key, b"")
    for key in (f"large-{number}" for number in range(LARGE_KEYS)):
        connection.insist("set", key, large_value(key, 0))
    time.sleep(check.STALE_SECONDS)

    kinds = ["pipeline"] * 4 + ["single"] * 4 + ["watcher"] * 2 + ["large"] + ["hog"] * (4 if arguments.link_gbit else 0)
    faults, stop = Mishaps(cluster, arguments.seed, time.monotonic()), multiprocessing.Event()
    paths, processes = [f"{cluster.folder}/calls-{number}" for number in range(len(kinds))], []
    for number, kind in enumerate(kinds):
        client = Client(number, kind, cluster.gateways[number % 2], arguments.seed, faults.began)
        processes.append(multiprocessing.Process(target=client.run, args=(stop, paths[number]), daemon=True))
        processes[-1].start()
    try:
        inflict(faults, arguments)
    except TimeoutError as error:
        status = [cluster.oncue(f"{what} status")[1] for what in ("cluster", "shard")]
        faults.findings.append((str(error), "\n" + "".join(status)))
        print(*faults.findings[-1], flush=True)
    stop.set()
    for process in processes:
        process.join()
    return [call for path in paths for call in pickle.load(open(path, "rb"))], faults


def audit(cluster, arguments):
    cluster.start(SERVERS, lambda name: flags_of(arguments, name))
    calls, faults = record(cluster, arguments)
    time.sleep(check.STALE_SECONDS)
    connection = Connection(cluster.gateways[0])
    finals = {key: connection.insist("get", key) for key in {call.key for call in calls if call.key.startswith("list")}}
    findings = faults.findings + [("a process failed", line) for line in cluster.accidents()]
    findings += report_counters(cluster.servers)
    cluster.stop()
    findings += check.check(calls, finals, faults.gateway_starts)
    if not findings:
        check.prove_that_it_can_fail(calls, finals)
    if arguments.scenario == "times":
        findings += report_times(calls, faults.marks, is_overloaded=bool(arguments.link_gbit))
    counts = collections.Counter(("write " if call.id else "read ") + call.outcome for call in calls)
    print(", ".join(f"{count} {name}" for name, count in sorted(counts.items())))
    if min(counts["write ok"], counts["read ok"]) < 1000:
        findings.append(("too few calls were answered to show anything", ""))
    return findings


def main():
    arguments = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("ended from outside"))
    cluster = Cluster(os.path.abspath(arguments.oncue), tempfile.mkdtemp(prefix="blackbox-"))
    print(f"{arguments.scenario}, seed {arguments.seed}, in {cluster.folder}", flush=True)
    try:
        findings = audit(cluster, arguments)
    finally:
        cluster.stop()
        for entry in filter(os.DirEntry.is_dir, os.scandir(cluster.folder)):
            shutil.rmtree(entry)
    for name, count in collections.Counter(name for name, _ in findings).items():
        print(f"BROKEN {count} times: {name}: {next(example for other, example in findings if other == name)}")
    if findings:
        sys.exit(f"the logs and the record are in {cluster.folder}")
    shutil.rmtree(cluster.folder)
    print("clean")


main()
