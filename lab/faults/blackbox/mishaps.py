"""Disks that are partly restored or belong elsewhere, and an operator's mistakes. None may lose a saved write."""

import glob, os, re, shutil, signal, subprocess, time, tomllib

from cluster import wait_for
from setbacks import Setbacks

# Each shard gets a command for each server, and all must get far enough to be killed half way.
TRUSTS_AT_ONCE = 6


def replace(path, source):
    shutil.rmtree(path, ignore_errors=True)
    if source:
        subprocess.run(["cp", "-a", source, path], check=True)


class Mishaps(Setbacks):
    harms_left = ()

    def harm(self, node, peer):
        """Harms a dead server's disk. Each way comes once, with and without the proof, before any comes again."""
        own, old, other = node.data_dir, f"{node.data_dir}.old", f"{peer.data_dir}.old"
        log_files = sorted(glob.glob(f"{own}/log/*.raftlog"))
        harms = {
            "an old log": lambda: replace(f"{own}/log", f"{old}/log"),
            "an old log and no stamp": lambda: (replace(f"{own}/log", f"{old}/log"), os.remove(f"{own}/stamp")),
            "no log": lambda: replace(f"{own}/log", None),
            "no first log file": lambda: os.remove(log_files[0]),
            "no middle log file": lambda: os.remove(log_files[len(log_files) // 2]),
            "no last log file": lambda: os.remove(log_files[-1]),
            "old snapshots": lambda: replace(f"{own}/snapshots", f"{old}/snapshots"),
            "no snapshots": lambda: replace(f"{own}/snapshots", None),
            "a peer's snapshots": lambda: replace(f"{own}/snapshots", f"{other}/snapshots"),
            "an old disk": lambda: node.change_disk("old"),
        }
        ways = [(name, is_reboot) for name in harms for is_reboot in (False, True)]
        (name, is_reboot), *self.harms_left = self.harms_left or self.random.sample(ways, len(ways))
        self.mark(f"{node.name} {'reboots' if is_reboot else 'restarts'} with {name}")
        self.cluster.expects_damage = True
        harms[name]()
        node.start(is_reboot=is_reboot)

    def harm_beside_a_dead_server(self):
        """The harmed server and the one that is behind are a majority, and lack the last writes."""
        behind, harmed, witness = self.random.sample(self.cluster.servers[:3], 3)
        if self.random.random() < 0.5:
            harmed.copy_disk(), witness.copy_disk()
        self.mark(f"{behind.name} is paused, and then {harmed.name} and {witness.name} are killed")
        behind.send(signal.SIGSTOP)
        self.linger(0.4, 0.7)
        witness.kill(), harmed.kill()
        self.harm(harmed, witness)
        behind.send(signal.SIGCONT)
        self.linger(0.8, 1.2)
        witness.start(is_reboot=False)

    def harm_a_mover(self):
        node, peer = self.random.sample(self.cluster.servers, 2)
        for verb in [f"drain {node.name}", f"add {node.name}={node.udp}"]:
            node.copy_disk()
            self.mark(verb)
            self.cluster.order(f"cluster {verb} --no-wait")
            self.linger(0.3, 1.5)
            node.kill()
            self.harm(node, peer)
            self.found_again()
            self.cluster.settle()

    def foreign_disk(self):
        """The folder of a server of another cluster, which has the same name and has saved a log."""
        folder = f"{self.cluster.folder}/foreign"
        if not os.path.exists(folder):
            command = [self.cluster.program, "up", "--servers", str(len(self.cluster.servers)), "--dir", folder]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as up:
                assert "ready\n" in up.stdout
                up.terminate()
        return folder

    def mix_up_disks(self):
        node, peer = self.random.sample(self.cluster.servers, 2)
        sources = {"server": f"{peer.data_dir}.old", "cluster": f"{self.foreign_disk()}/{node.name}"}
        node.kill()
        os.rename(node.data_dir, aside := f"{node.data_dir}.aside")
        for owner, source in sources.items():
            self.mark(f"{node.name} is given the disk of another {owner}")
            replace(node.data_dir, source)
            done = subprocess.run(node.command, capture_output=True, text=True, timeout=20)
            self.require(f"belongs to the {owner}" in done.stderr, "a wrong disk was not refused", done.stderr)
        shutil.rmtree(node.data_dir)
        os.rename(aside, node.data_dir)
        node.start()

    def restart_beside_a_dead_server(self):
        dead, *living = self.random.sample(self.cluster.servers[:3], 3)
        self.mark(f"{dead.name} is killed, and two others restart in turn")
        dead.kill()
        for node in living:
            self.linger(0.1, 0.4)
            node.kill(self.random.choice([signal.SIGKILL, signal.SIGTERM]))
            node.start(is_reboot=False)
            wait_for("it is ready without the dead one", node.is_ready)
        dead.start()

    def found_again(self):
        """Also by the first map, and by one from before the founding, as a setup script would have."""
        first = open(self.old_file()).read()
        unfounded = re.sub(r"(?ms)^epochs = \[.*?\]\n(?!\])", "", first)
        assert "epochs" in tomllib.loads(first)["caches"][0] and "epochs" not in tomllib.loads(unfounded)["caches"][0]
        for text in None, first, unfounded:
            path = text and f"{self.cluster.folder}/operator.toml"
            if text:
                with open(path, "w") as file:
                    file.write(text)
            _, said = self.cluster.oncue("cluster found --force --wait-seconds 0", path)
            self.require(re.search("founded 0 of|Nothing was changed", said), "a running shard was founded again", said)

    def blunder(self):
        """Commands that must be declined, since every shard has a working majority."""
        node = self.victim()
        self.mark(f"{node.name} comes back empty, and an operator founds and trusts")
        node.restart("empty")
        self.found_again()
        for map in None, self.old_file():
            for shard in range(len(self.cluster.servers)):
                words = f"shard trust default/{shard} --server {node.name} --force --timeout-ms 300"
                is_done, said = self.cluster.oncue(words, map)
                self.require(not is_done, "a running shard was given a new epoch", said)

    def trust_clumsily(self):
        """The two that are left have every write between them, so trusting the better loses nothing."""
        dead, rebooted, third = self.random.sample(self.cluster.servers[:3], 3)
        self.mark(f"{dead.name} is killed, {rebooted.name} reboots, and each trust is repeated or killed half way")
        dead.kill()
        self.linger(0.2, 0.5)
        rebooted.restart(is_reboot=True)

        def trust():
            stopped = set(re.findall(r"(?m)^(default/\d+) on \S+ not ready", self.status()))
            commands = [
                subprocess.Popen(
                    self.cluster.command(f"shard trust {shard} --server {node.name} --force --timeout-ms 200"),
                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                for shard in sorted(stopped)[:TRUSTS_AT_ONCE] for node in self.cluster.servers if node.pid]
            self.linger(0.2, 0.35)
            for command in commands:
                command.kill() if self.random.random() < 0.5 else None
                command.wait()
            return all(node.is_ready() for node in self.cluster.servers if node.pid)

        wait_for("the shards go on", trust)
        self.linger(0, 0.5)
        dead.start()
