"""A cluster on this machine, as the benchmarks beside this file start it and watch it."""

import contextlib
import functools
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from http.client import HTTPResponse
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parents[3] / "harbor-watch")


class Cluster:
    """One that `harbor-watch cluster` made in a folder, and that is running."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes = range(1, len(list(folder.glob("node-*.yaml"))) + 1)
        self.token = (folder / "admin.token").read_text().strip()

    def pid(self, node: int) -> int:
        return int((self.folder / f"node-{node}.pid").read_text())

    def command(self, launcher: str, *words: str) -> None:
        subprocess.run([launcher, *words, "--data", self.folder], check=True, stdout=subprocess.DEVNULL)

    def get(self, node: int, path: str) -> HTTPResponse:
        return self.ask(node, path, None, {})

    def post(self, node: int, observations: bytes) -> HTTPResponse:
        return self.ask(node, "/v1/observations", observations, {"Content-Type": "application/vnd.harborwatch.observations"})

    def ask(self, node: int, path: str, body: bytes | None, headers: dict[str, str]) -> HTTPResponse:
        url = "http://" + re.findall(r"(?m)^  http: (\S+)", (self.folder / f"node-{node}.yaml").read_text())[0]
        request = urllib.request.Request(url + path, body, headers | {"Authorization": "Bearer " + self.token})
        reply: HTTPResponse = urllib.request.urlopen(request, timeout=20)
        return reply

    def metric(self, node: int, pattern: str) -> float:
        """The sum of the series that the pattern matches."""
        with self.get(node, "/metrics") as reply:
            return sum(float(line.split()[-1]) for line in reply.read().decode().splitlines() if re.match(pattern, line))

    def saved(self) -> float:
        return sum(self.metric(node, 'harborwatch_observations_total.*"saved"') for node in self.nodes)

    def cpu_seconds(self) -> float:
        stats = [Path(f"/proc/{self.pid(node)}/stat").read_text().rsplit(")")[-1].split() for node in self.nodes]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def jcmd(self, node: int, *command: str) -> str:
        return subprocess.check_output([f"{java_home()}/bin/jcmd", str(self.pid(node)), *command], text=True)


@functools.cache
def java_home() -> str:
    return subprocess.check_output([LAUNCHER, "--java-home"], text=True).strip()


@contextlib.contextmanager
def running(command: Sequence[str], output: Path, java_options: str = "") -> Iterator[subprocess.Popen[bytes]]:
    options = f"{os.environ.get('HARBOR_WATCH_JAVA_OPTS', '')} {java_options}"
    with output.open("ab") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"HARBOR_WATCH_JAVA_OPTS": options})
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def fresh_cluster(launcher: Sequence[str], base_port: int, settings: Sequence[str], java_options: str = "") -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as scratch:
        with started_cluster(launcher, Path(scratch, "cluster"), base_port, settings, java_options) as cluster:
            yield cluster


@contextlib.contextmanager
def started_cluster(
    launcher: Sequence[str], folder: Path, base_port: int, settings: Sequence[str], java_options: str = ""
) -> Iterator[Cluster]:
    log = folder.with_suffix(".log")
    log.unlink(missing_ok=True)
    command = [*launcher, "cluster", "--nodes", "3", "--data", str(folder), "--base-port", str(base_port)]
    with running(command + [f"--set={setting}" for setting in settings], log, java_options) as process:
        while "ready" not in log.read_text().splitlines():
            if process.poll() is not None:
                raise SystemExit(log.read_text())
            time.sleep(0.2)
        yield Cluster(folder)
