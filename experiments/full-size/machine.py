"""One machine of a benchmark network, and the nodes on it."""

import json
import os
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

KIT = Path(__file__).resolve().parents[1]
NETWORK = json.loads((KIT / "network/network.json").read_text())


def hosts_of(**fields: str) -> list[str]:
    """The host of each node that has these fields, in the layout's order."""
    return [node["host"] for node in NETWORK["nodes"] if fields.items() <= node.items()]


@dataclass
class Machine:
    name: str
    work: Path

    @property
    def is_client(self) -> bool:
        return bool(self.name == NETWORK["client"])

    def pids(self) -> dict[str, int]:
        """Of its running nodes, by name."""
        pids = {file.stem: int(file.read_text().split()[0]) for file in self.work.glob("nodes/run/*.pid")}
        return {name: pid for name, pid in pids.items() if Path(f"/proc/{pid}").exists()}

    def command(self, verb: str, folder: str, *words: object) -> list[str]:
        """A command on the machine's own bundle ("nodes"), or with the admin's folder ("net")."""
        launcher = self.work / "halvern/bin/halvern"
        return [str(word) for word in (launcher, verb, "--dir", self.work / folder, *words)]

    def run(self, verb: str, folder: str, *words: object) -> str:
        done = subprocess.run(self.command(verb, folder, *words), capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"{verb} failed: {(done.stdout + done.stderr)[-400:]}")
        return done.stdout

    def start(self) -> None:
        """Installs the kit's program and starts the nodes, which are stopped first if they run."""
        first = not self.work.exists()
        if first:
            shutil.copytree(KIT / "network/net", self.work / "net")
            if not self.is_client:
                shutil.copytree(KIT / "network/bundles" / self.name, self.work / "nodes")
        self.stop()
        shutil.rmtree(self.work / "halvern", ignore_errors=True)
        shutil.copytree(KIT / "programs" / ("client" if self.is_client else "nodes"), self.work / "halvern")
        shutil.copytree(KIT / "libraries", self.work / "halvern/lib", dirs_exist_ok=True)
        subprocess.run([self.work / "halvern/bin/halvern", "prepare"])
        if not self.is_client:
            self.up(*(["--bootstrap"] if first else []))

    def stop(self) -> None:
        if self.pids():
            self.run("down", "nodes")

    def up(self, *words: str) -> None:
        self.run("up", "nodes", "--host", self.name, *words)

    def signal(self, number: signal.Signals, prefix: str = "") -> None:
        """Signals its nodes whose names start so."""
        for name, pid in self.pids().items():
            if name.startswith(prefix):
                print(number.name, name, flush=True)
                os.kill(pid, number)

    def ledger_nodes(self) -> list[dict[str, object]]:
        status = subprocess.run(self.command("status", "net", "--json"), capture_output=True)
        return [node for node in json.loads(status.stdout)["nodes"] if node["role"] == "ledger"]

    def room(self) -> str:
        memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        return (
            f"{len(self.pids())} nodes, load {os.getloadavg()[0]:.1f}, free GiB:"
            f" {int(memory['MemAvailable:']) / 2**20:.1f} memory, {shutil.disk_usage(self.work).free / 2**30:.1f} disk"
        )
