"""A cluster on this machine, driven only through the `harbor-watch` command and its documented files."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from hashlib import sha256
from pathlib import Path

from audit.api import Api
from audit.log import Log
from audit.release import COMMAND

WAIT_S = 180
REFUSAL_S = 30


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.time() + WAIT_S
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"waited {WAIT_S} s for {what}")
        time.sleep(0.2)


class LocalCluster:
    def __init__(self, folder: Path, size: int, base_port: int, program: str = COMMAND, cores: str | None = None) -> None:
        self._pinning = ["taskset", "-c", cores] if cores else []
        self.data = folder / "cluster"
        self.nodes = range(1, size + 1)
        self.folder, self.base_port, self.program = folder, base_port, program
        self.sites: list[str] = []
        self.settings: list[str] = []
        self._programs: dict[int, str] = {}
        self._processes: list[subprocess.Popen[bytes]] = []
        self._log = Log(folder, "processes")

    def api(self) -> Api:
        urls = tuple(f"http://127.0.0.1:{self.base_port + node}" for node in self.nodes)
        return Api(urls, (self.data / "admin.token").read_text().strip())

    def start(self) -> None:
        options = [f"--nodes={len(self.nodes)}", f"--data={self.data}", f"--base-port={self.base_port}"]
        if not self.data.exists():
            options += [f"--sites={site}" for site in self.sites] + [f"--set={setting}" for setting in self.settings]
        self._programs = dict.fromkeys(self.nodes, self.program)
        log = self._spawn(self.program, "cluster", *options)
        wait_until(f"'ready' in {log}", lambda: "ready" in log.read_text().splitlines())

    def restart(self, node: int, environment: dict[str, str] | None = None, group: int | None = None) -> None:
        self._spawn(self._programs[node], "node", self.data / f"node-{node}.yaml", environment=environment, group=group)

    def replace_release(self, node: int, program: str) -> None:
        """One step of the manual's upgrade."""
        self.kill(node, signal.SIGTERM)
        self._programs[node] = program
        self.restart(node)
        self.wait_until_whole("standing_by")
        if set(self._programs.values()) == {program}:
            self.program = program

    def send(self, node: int, number: signal.Signals) -> None:
        pid = self._pid(node)
        self._log.write("signal", node=node, pid=pid, name=number.name)
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            self._reap()
            where = f"processes.jsonl and cluster-*.log in {self.folder}"
            raise RuntimeError(f"node {node}, process {pid}, was gone before {number.name}; see {where}") from None

    def kill(self, node: int, number: signal.Signals = signal.SIGKILL) -> None:
        status = Path(f"/proc/{self._pid(node)}")
        self.send(node, number)

        def is_gone() -> bool:
            self._reap()
            return not status.exists()

        wait_until(f"node {node} to die", is_gone)

    def stop(self) -> None:
        self._reap()
        for process in self._processes:
            self._log.write("stop", pid=process.pid)
            process.terminate()
            process.send_signal(signal.SIGCONT)
        for process in self._processes:
            process.wait()
        self._reap()

    def command(self, *arguments: str) -> int:
        return subprocess.run([self.program, *arguments, "--data", self.data], check=False, stdout=subprocess.DEVNULL).returncode

    def refuses_to_start(self, program: str, node: int) -> bool:
        with (self.folder / "refusals.log").open("ab") as output:
            try:
                command = [program, "node", str(self.data / f"node-{node}.yaml")]
                return subprocess.run(command, check=False, stdout=output, stderr=output, timeout=REFUSAL_S).returncode == 1
            except subprocess.TimeoutExpired:
                return False

    def digests(self) -> dict[Path, bytes]:
        """Of every file and folder in the nodes' data folders."""
        return {path: sha256(path.read_bytes() if path.is_file() else b"").digest() for path in self.data.glob("node-*/**/*")}

    def wait_until_whole(self, *without: str) -> None:
        api, flaws = self.api(), ("waiting", *without)

        def is_whole(node: int) -> bool:
            status, reply = api.ask(node - 1, "/v1/cluster", 2)
            members = json.loads(reply)["nodes"] if status == 200 else []
            sound = bool(members) and all(member["up"] and not any(map(member.get, flaws)) for member in members)
            return sound and api.ask(node - 1, "/readyz", 2)[0] == 200

        wait_until("every node to be up, ready and not waiting", lambda: all(map(is_whole, self.nodes)))

    def _pid(self, node: int) -> int:
        return int((self.data / f"node-{node}.pid").read_text())

    def _reap(self) -> None:
        """Records how each child ended. `cluster` tells of the nodes that it started in its own log."""
        for process in [process for process in self._processes if process.poll() is not None]:
            self._processes.remove(process)
            self._log.write("exit", pid=process.pid, status=process.returncode)

    def _spawn(
        self, program: str, *arguments: object, environment: dict[str, str] | None = None, group: int | None = None
    ) -> Path:
        log = self.folder / f"{arguments[0]}-{time.time_ns()}.log"
        with log.open("wb") as output:
            command, variables = [*self._pinning, program, *map(str, arguments)], os.environ | (environment or {})
            self._processes.append(subprocess.Popen(command, stdout=output, stderr=output, env=variables, group=group))
        self._log.write("spawn", pid=self._processes[-1].pid, command=[*map(str, arguments)], log=log.name)
        return log
