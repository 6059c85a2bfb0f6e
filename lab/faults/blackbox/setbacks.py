"""Faults that set more back than one disk: two disks of a shard, or the map's home."""

import contextlib, os, re, shutil, signal, time, tomllib

from cluster import wait_for
from faults import Faults

ROLL_CALL_SECONDS = 5
SHORTEST_ROLL_CALL_SECONDS = 2


class Setbacks(Faults):
    def status(self):
        return self.cluster.oncue("shard status --timeout-ms 200")[1]

    def require(self, is_kept, promise, evidence):
        self.findings += [] if is_kept else [(promise, evidence)]

    def interrupt_recovery(self):
        """A second power cut, about when the roll call ends. Any sooner, and it would find nothing under way."""
        self.kill_all(loser := self.victim())
        self.linger(SHORTEST_ROLL_CALL_SECONDS - 0.15, SHORTEST_ROLL_CALL_SECONDS + 0.1)
        self.power_cut(loser)

    def power_cut(self, loser=None):
        """One bad disk must never be taken for two, not even for a moment: the status would advise a loss."""
        self.kill_all(loser)
        servers = self.cluster.servers
        wait_for("they have loaded", lambda: all("oncue_service" in it.fetch("/metrics") for it in servers))
        back_at = time.monotonic()

        def goes_on():
            self.require("old copies" not in (status := self.status()), "sound disks were called old", status)
            return all(it.is_ready() for it in servers)

        wait_for("the shards go on", goes_on)
        self.mark(f"the shards go on after {(seconds := time.monotonic() - back_at):.1f} s")
        self.require(seconds < ROLL_CALL_SECONDS, "a power cut cost over five seconds, with no server silent", seconds)

    def spoil_two_disks(self):
        """The third misses the last writes. The shard must stop, and go on once a disk is put back."""
        first, second, third = self.random.sample(self.cluster.servers[:3], 3)
        disk, absence = self.random.choice(["old", "old", "empty"]), self.random.choice(["killed", "paused", "cut off"])
        for node in first, second:
            node.copy_disk()
        self.linger(0.5, 1)
        self.mark(f"{third.name} is {absence}")
        {"killed": third.kill, "paused": lambda: third.send(signal.SIGSTOP), "cut off": lambda: self.cluster.cut(third)}[absence]()
        self.linger(0.6, 1)
        self.mark(f"{first.name} gets an old disk, and {second.name} an {disk} one")
        first.kill(), second.kill()
        shutil.copytree(first.data_dir, aside := f"{first.data_dir}.aside")
        first.change_disk("old"), second.change_disk(disk)
        first.start(is_reboot=True), second.start(is_reboot=True)
        {"killed": third.start, "paused": lambda: third.send(signal.SIGCONT), "cut off": self.cluster.filter}[absence]()

        def have_stopped():
            return sum("old copies" in line for line in self.status().splitlines() if line.startswith("default/0 ")) == 3

        wait_for("shard 0 says that two disks are bad", have_stopped, 15)
        self.mark(f"{third.name} restarts, and must not forget why the shard stopped")
        third.restart(is_reboot=True)
        wait_for("shard 0 says so again", have_stopped, 15)
        self.mark(f"{first.name} gets its own disk back")
        first.kill()
        shutil.rmtree(first.data_dir)
        os.rename(aside, first.data_dir)
        first.start(is_reboot=True)

    def leave_founders(self):
        founders, holders = self.cluster.servers[:3], self.cluster.servers[3:]
        if not re.search(r"s2 .* drained", self.cluster.oncue("cluster status")[1]):
            self.mark("the first three servers are drained")
            for node in founders:
                self.cluster.order(f"cluster drain {node.name}")
            self.cluster.settle()
        return founders, holders

    def old_file(self, strangers=()):
        """The first map without etcd. It has given `strangers` up, and cannot reach them."""
        text = re.sub(r"\[etcd\]\n(?:.+\n)*", "", open(self.cluster.etcd.first_map).read())
        for node in strangers:
            text = text.replace(f'"{node.udp}"', f'"{node.udp.split(":")[0]}:9"\nstate = "gone"')
        assert "etcd" not in tomllib.loads(text)
        with open(path := f"{self.cluster.folder}/old.toml", "w") as file:
            file.write(text)
        return path

    def haunt(self, founders, map, frozen, frozen_seconds):
        """Half of the clients get the same map as the founders, so the record shows any second shard."""
        # Empty disks found nothing, so only old ones put the witnesses to the test.
        disk, gateway = "old", self.cluster.gateways[1]
        for node in founders:
            node.kill()
            node.change_disk(disk)
        self.mark(f"the drained servers start with {disk} disks, and {len(frozen)} others are paused for {frozen_seconds} s")
        for node in frozen:
            node.send(signal.SIGSTOP)
        for node in founders:
            node.start(map, is_reboot=True)
        self.kill_gateway(gateway, map)
        time.sleep(frozen_seconds)
        for node in frozen:
            node.send(signal.SIGCONT)
        time.sleep(max(1, ROLL_CALL_SECONDS + 1 - frozen_seconds))

    def restore_maps(self, founders):
        for node in founders:
            node.restart()
        self.kill_gateway(self.cluster.gateways[1])

    def believe_old_file(self, frozen_seconds=3.5):
        """The witnesses answer late, but in time."""
        founders, holders = self.leave_founders()
        self.haunt(founders, self.old_file(), holders, frozen_seconds)
        self.restore_maps(founders)

    def believe_silence(self):
        """The witnesses are waited for, however long they take."""
        self.believe_old_file(ROLL_CALL_SECONDS + 2)

    def believe_unwitnessed(self):
        """Beyond the promises. It must lose writes, or the faults beside it show nothing."""
        founders, holders = self.leave_founders()
        self.haunt(founders, self.old_file(holders), holders, ROLL_CALL_SECONDS + 2)
        self.restore_maps(founders)

    def believe_alone(self):
        """They can ask nobody, so a steward must tell them, although etcd hangs."""
        founders, holders = self.leave_founders()
        self.cluster.etcd.send(signal.SIGSTOP)
        self.haunt(founders, self.old_file(holders), [], 0)
        self.cluster.etcd.send(signal.SIGCONT)
        self.restore_maps(founders)

    def await_calls_to_etcd(self, stewards):
        """Returns when all have just begun a call, which will hang for longer than a roll call; or when that takes too long."""
        def sockets(node):
            return {line.split()[1] for line in open(f"/proc/{node.pid}/net/tcp") if f":{port:04X} 01 " in line}

        def have_all_called():
            for node in stewards:
                if fresh := sockets(node) - known[node]:
                    known[node], called_at[node] = known[node] | fresh, time.monotonic()
            return min(called_at.values()) > time.monotonic() - 0.9

        port = int(self.cluster.etcd.url.rsplit(":", 1)[1])
        known, called_at = {node: sockets(node) for node in stewards}, dict.fromkeys(stewards, 0)
        with contextlib.suppress(TimeoutError):
            wait_for("the stewards call etcd", have_all_called, 9)
            self.mark("the stewards wait for etcd")

    def believe_during_repair(self):
        """The same, while the stewards have a change for that etcd: they want to give a dead server up."""
        founders, holders = self.leave_founders()
        self.cluster.order("cluster repair --after-seconds 2")
        time.sleep(0.5)
        self.mark(f"etcd hangs, and {holders[2].name} is killed")
        self.cluster.etcd.send(signal.SIGSTOP)
        holders[2].kill()
        self.await_calls_to_etcd(holders[:2])
        self.haunt(founders, self.old_file(holders), [], 0)
        holders[2].start()
        wait_for("it has loaded", lambda: "oncue_service" in holders[2].fetch("/metrics"))
        self.cluster.etcd.send(signal.SIGCONT)
        self.cluster.order("cluster repair")
        self.restore_maps(founders)

    def believe_old_etcd(self):
        founders, holders = self.leave_founders()
        for node in founders:
            node.kill()
        self.cluster.note_that_etcd_loses_its_disk()
        self.kill(self.cluster.etcd, "old")
        self.haunt(founders, None, holders, 3.5)

    def trust_founders(self):
        """An operator with an old map follows the status's advice, while the true shard is silent and then while it is not."""
        founders, holders = self.leave_founders()
        self.cluster.etcd.kill()
        founders[2].kill()
        for map in [self.cluster.etcd.first_map, self.old_file()]:
            self.mark(f"two drained servers start with old disks, and are trusted by {os.path.basename(map)}")
            for signal_number in signal.SIGSTOP, signal.SIGCONT:
                for node in holders:
                    node.send(signal_number)
                if signal_number == signal.SIGSTOP:
                    for node in founders[:2]:
                        node.kill(), node.change_disk("old"), node.start(map, is_reboot=True)
                    time.sleep(ROLL_CALL_SECONDS + 0.5 if map.endswith("old.toml") else 1)
                copy = shutil.copy(map, f"{self.cluster.folder}/operator.toml")
                for node in founders[:2]:
                    is_done, text = self.cluster.oncue(f"shard trust default/0 --server {node.name} --force --timeout-ms 300", copy)
                    self.require(not is_done and re.search("etcd|silent|has moved|has left", text), "a former server was trusted", text)
        self.cluster.etcd.start()
        self.restore_maps(founders)
