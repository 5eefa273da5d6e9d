"""What is done to a local cluster. Most faults hit the largest minority: one node of three, or two of five."""

import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from audit.geo import s2_token
from audit.local_cluster import LocalCluster
from audit.log import Log
from audit.scenes import SCENES

CALM_S = 6
RECOVERY_S = 15
"""How long after a majority is back the picture may take to be timely again."""


class Faults:
    def __init__(self, cluster: LocalCluster, log: Log, seed: int) -> None:
        self._cluster, self._log, self._random = cluster, log, Random(seed)

    def run(self, names: list[str]) -> None:
        for name in names:
            time.sleep(CALM_S)
            nodes = self._cluster.nodes
            victims = self._random.sample(nodes, (len(nodes) - 1) // 2)
            print(f"{time.strftime('%T')} {name} {victims}", flush=True)
            self._log.write("fault", name=name, nodes=victims)
            FAULTS[name](self, victims)
            self._cluster.wait_until_whole()
        time.sleep(CALM_S)

    def kill(self, victims: list[int], how: Signals = SIGKILL) -> None:
        with self._down(victims, how):
            time.sleep(self._random.uniform(0, 8))

    def pause(self, victims: list[int], seconds: float) -> None:
        for node in victims:
            self._cluster.send(node, SIGSTOP)
        time.sleep(seconds)
        for node in victims:
            self._cluster.send(node, SIGCONT)

    def empty_disk(self, victims: list[int]) -> None:
        with self._down(victims):
            self._wipe(victims)

    def old_disk(self, victims: list[int]) -> None:
        folders = [self._cluster.data / f"node-{node}" for node in victims]
        with self._down(victims):
            for folder in folders:
                shutil.copytree(folder, folder.with_suffix(".old"))
        self._cluster.wait_until_whole()
        time.sleep(CALM_S)
        with self._down(victims):
            for folder in folders:
                shutil.rmtree(folder)
                folder.with_suffix(".old").rename(folder)

    def damaged_disk(self, victims: list[int]) -> None:
        """Cuts short or scribbles on a third of the files, whatever they are."""
        with self._down(victims):
            for node in victims:
                for path in sorted((self._cluster.data / f"node-{node}").rglob("*")):
                    if path.is_file() and (size := path.stat().st_size) and self._random.random() < 1 / 3:
                        with path.open("r+b") as file:
                            file.seek(self._random.randrange(size))
                            if self._random.random() < 0.5:
                                file.write(self._random.randbytes(16))
                            else:
                                file.truncate()

    def kill_all(self, victims: list[int], wipe: bool = False) -> None:
        with self._outage():
            for node in self._cluster.nodes:
                self._cluster.send(node, SIGKILL)
            self._cluster.stop()
            if wipe:
                self._wipe(victims)
            self._cluster.start()

    def pause_all(self, _: list[int]) -> None:
        with self._outage():
            self.pause(list(self._cluster.nodes), 20)

    def tempt(self, victims: list[int]) -> None:
        """Leaves a majority of an empty disk and stale ones, while the nodes with the latest data are frozen."""
        wiped, *current = (node for node in self._cluster.nodes if node not in victims)
        for node in victims:
            self._cluster.send(node, SIGSTOP)
        time.sleep(CALM_S)
        with self._outage():
            with self._down([wiped]):
                self._wipe([wiped])
                for node in current:
                    self._cluster.send(node, SIGSTOP)
            for node in victims:
                self._cluster.send(node, SIGCONT)
            self.pause(current, 15)

    def rolling_kills(self, _: list[int]) -> None:
        """Kills each node as soon as the one before is whole."""
        for node in self._cluster.nodes:
            with self._down([node]):
                pass
            self._cluster.wait_until_whole()

    def move_cells(self, victims: list[int]) -> None:
        """Moves cells from under the traffic, and freezes nodes meanwhile."""
        scenes = [SCENES[-1], *self._random.sample(SCENES, 5)]
        cells = [s2_token(scene.centre.moved(100, -100), self._random.choice((9, 12, 14))) for scene in scenes]
        shards = [str(self._random.randrange(2 * len(self._cluster.nodes))) for _ in cells]
        with ThreadPoolExecutor(3) as pool:
            moves = pool.map(lambda cell, shard: self._cluster.command("move-cell", cell, shard), cells, shards)
            time.sleep(self._random.uniform(1, 2))
            self.pause(victims, 2)
            self._log.write("moves", done=list(moves).count(0))

    def _wipe(self, victims: list[int]) -> None:
        for node in victims:
            shutil.rmtree(self._cluster.data / f"node-{node}")

    @contextmanager
    def _outage(self) -> Iterator[None]:
        began = time.time()
        yield
        self._log.write("outage", began=began, ended=time.time() + RECOVERY_S)
        time.sleep(RECOVERY_S)

    @contextmanager
    def _down(self, victims: list[int], how: Signals = SIGKILL) -> Iterator[None]:
        for node in victims:
            self._cluster.kill(node, how)
        yield
        for node in victims:
            self._cluster.restart(node)


FAULTS: dict[str, Callable[[Faults, list[int]], None]] = {
    "calm": lambda _faults, _victims: time.sleep(30),
    "kill": Faults.kill,
    "pause": lambda faults, victims: faults.pause(victims, 5),
    "move-cells": Faults.move_cells,
    "empty-disk": Faults.empty_disk,
    "terminate": lambda faults, victims: faults.kill(victims, SIGTERM),
    "old-disk": Faults.old_disk,
    "damaged-disk": Faults.damaged_disk,
    "long-pause": lambda faults, victims: faults.pause(victims, 70),
    "pause-past-the-log": lambda faults, victims: faults.pause(victims, 125),
    "rolling-kills": Faults.rolling_kills,
    "tempt": Faults.tempt,
    "pause-all": Faults.pause_all,
    "kill-all": Faults.kill_all,
    "kill-all-and-wipe": lambda faults, victims: faults.kill_all(victims, wipe=True),
}
