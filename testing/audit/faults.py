"""What is done to a local cluster. Most faults hit the largest minority: one node of three, two of five, or a site."""

import hashlib
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from audit import archive, links
from audit.clients.archivist import Archivist
from audit.clients.flood import flood
from audit.clients.lookout import Lookout
from audit.clients.watchkeeper import Watchkeeper
from audit.geo import s2_token
from audit.local_cluster import LocalCluster
from audit.log import Log
from audit.release import COMMAND, Release
from audit.scenes import CASUALTIES, SCENES

CALM_S = 6
RECOVERY_S = 15
"""How long after a majority is back the picture may take to be timely again."""
HOLD_S = 20
FINAL_MINUTE_S = 110
"""After so long, the trails have a final minute."""
FAKETIME = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}


class Faults:
    def __init__(self, cluster: LocalCluster, log: Log, seed: int, release: Release, flood_rate: int) -> None:
        self._release, self._flood_rate = release, flood_rate
        self._cluster, self._log, self._random = cluster, log, Random(seed)
        self._archivist, self._began = Archivist(cluster.api(), log), time.time()
        self._backup, self._backed_up = str(cluster.folder / "backup"), 0.0

    def run(self, names: list[str]) -> None:
        for name in names:
            time.sleep(CALM_S)
            victims = self._choose_victims()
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
        cells.append(s2_token(CASUALTIES.moved(3000, 0), 9))
        shards = [str(self._random.randrange(2 * len(self._cluster.nodes))) for _ in cells]
        with ThreadPoolExecutor(3) as pool:
            moves = pool.map(lambda cell, shard: self._cluster.command("move-cell", cell, shard), cells, shards)
            time.sleep(self._random.uniform(1, 2))
            self.pause(victims, 2)
            self._log.write("moves", done=list(moves).count(0))

    def impair(self, victims: list[int], action: str) -> None:
        """Drops or limits the victims' packets on the links between nodes."""
        for node in victims:
            self._cluster.kill(node, SIGTERM)
            self._cluster.restart(node, group=links.GROUP + node)
        self._cluster.wait_until_whole()
        time.sleep(CALM_S)
        with (
            self._slowdown(victims) if action == links.TRICKLE else nullcontext(),
            links.impaired(self._cluster.base_port + links.PEER_PORTS, self._cluster.nodes, victims, action),
        ):
            time.sleep(HOLD_S)

    def slow_cpu(self, victims: list[int]) -> None:
        """Lets the victims run for a tenth of the time, in steps too short to look like a freeze."""
        with self._slowdown(victims):
            for _ in range(5 * HOLD_S):
                self.pause(victims, 0.18)
                time.sleep(0.02)

    def wrong_clock(self, victims: list[int]) -> None:
        """Starts the victims an hour ahead, then steps them an hour behind. Each time, another node freezes."""
        others = [node for node in self._cluster.nodes if node not in victims]
        self._fake_clocks(victims, "+1h")
        for offset, other in zip(("-1h", "+0"), others):
            time.sleep(CALM_S)
            self.pause([other], 5)
            self._cluster.wait_until_whole()
            self._set_clocks(offset)

    def most_clocks(self, victims: list[int]) -> None:
        """Steps most clocks a month ahead, which is past the history's age, then behind, then right."""
        for node in self._cluster.nodes:
            if node not in victims:
                self._fake_clocks([node], "+0")
        for offset in ("+30d", "-1h", "+0"):
            self._set_clocks(offset)
            time.sleep(2 * CALM_S)

    def upgrade(self, _: list[int]) -> None:
        if self._release.rolls:
            return self._roll(COMMAND)
        self._note_trails()
        with self._outage():
            self._cluster.stop()
            if self._release.version < (0, 5):
                self._log.write("upgraded")
            time.sleep(1)  # So that the feeds' spools hold reports that have no answer.
            self._release.current.set()
            self._cluster.program = COMMAND
            self._cluster.start()
        self._archivist.trails(self._cluster.api())

    def half_upgrade(self, victims: list[int]) -> None:
        """Leaves two releases side by side for the faults that follow."""
        for node in victims:
            self._cluster.replace_release(node, COMMAND)

    def finalize(self, _: list[int]) -> None:
        if self._cluster.command("finalize"):
            self._log.write("failure", what="finalize")

    def go_back(self, _: list[int]) -> None:
        """Starts the older release on the upgraded folders. One with older formats must refuse them, and change nothing."""
        if self._release.rolls:
            return self._roll(self._release.program)
        cluster = self._cluster
        with self._outage():
            cluster.stop()
            before = cluster.digests()
            with ThreadPoolExecutor() as pool:
                if not all(pool.map(lambda node: cluster.refuses_to_start(self._release.program, node), cluster.nodes)):
                    self._log.write("failure", what="the older release did not refuse an upgraded folder")
            if changed := sorted({str(path) for path, _ in before.items() ^ cluster.digests().items()}):
                self._log.write("failure", what=f"the older release changed {changed}")
            cluster.start()
        self._archivist.trails(cluster.api())

    def lose_archive(self, victims: list[int]) -> None:
        """Kills the victims meanwhile, so that other workers inherit what is still to be uploaded."""
        with archive.missing(self._cluster, self._log):
            time.sleep(archive.UPLOAD_PERIOD_S)
            self.kill(victims)
            time.sleep(archive.UPLOAD_PERIOD_S)

    def read_archive(self) -> None:
        archive.read_back(self._cluster, self._log)

    def flood(self, _: list[int]) -> None:
        flood(self._cluster.api(), self._log, self._flood_rate)

    def back_up(self, _: list[int]) -> None:
        self._note_trails()
        self._backed_up = time.time()
        if self._cluster.command("backup", "--mb-per-second", "400", self._backup):
            self._log.write("failure", what="backup")

    def restore(self) -> None:
        """Loads the backup, if any, into a new cluster of another size, and reads it with the old cluster's token."""
        if not self._backed_up:
            return
        old = self._cluster
        self._archivist.trails(old.api())
        self._archivist.forget_trails(chosen_after=self._backed_up)
        old.stop()
        (old.folder / "restored").mkdir()
        new = LocalCluster(old.folder / "restored", len(old.nodes) + 1, old.base_port)
        try:
            new.start()
            admin = hashlib.sha256(old.api().token.encode()).hexdigest()[:12]
            if new.command("restore", self._backup) or new.command("token", "restore", self._backup, f"--only={admin}"):
                self._log.write("failure", what="restore")
            api = replace(new.api(), token=old.api().token)
            Archivist(api, self._log).everything(self._began, saved_by=self._backed_up)
            Archivist(api, self._log).by_index(self._began, saved_by=self._backed_up)
            self._archivist.trails(api)
            Lookout(api, self._log, 0, as_of=self._backed_up).last_look(self._began)
            Watchkeeper(api, self._log, 0).last_look(as_of=self._backed_up)
        finally:
            new.stop()

    def _choose_victims(self) -> list[int]:
        nodes, sites = self._cluster.nodes, len(self._cluster.sites)
        return list(nodes[self._random.randrange(sites) :: sites]) if sites else self._random.sample(nodes, (len(nodes) - 1) // 2)

    def _roll(self, program: str) -> None:
        self._note_trails()
        for node in self._cluster.nodes:
            self._cluster.replace_release(node, program)
        self._archivist.trails(self._cluster.api())

    def _note_trails(self) -> None:
        time.sleep(max(0, self._began + FINAL_MINUTE_S - time.time()))
        self._archivist.choose_trails(self._began)
        self._archivist.trails(self._cluster.api())

    def _fake_clocks(self, nodes: list[int], offset: str) -> None:
        self._set_clocks(offset)
        for node in nodes:
            self._cluster.kill(node, SIGTERM)
            self._cluster.restart(node, FAKETIME | {"FAKETIME_TIMESTAMP_FILE": str(self._cluster.folder / "clock")})
        self._cluster.wait_until_whole()

    def _set_clocks(self, offset: str) -> None:
        self._log.write("clocks", offset=offset)
        draft = self._cluster.folder / "clock.new"
        draft.write_text(offset)
        draft.rename(draft.with_suffix(""))

    @contextmanager
    def _slowdown(self, victims: list[int]) -> Iterator[None]:
        began = time.time()
        yield
        self._cluster.wait_until_whole()
        time.sleep(CALM_S)
        self._log.write("slowdown", began=began, ended=time.time(), nodes=victims)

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
CRASHES = list(FAULTS)
FAULTS |= {
    "backup": Faults.back_up,
    "partition": lambda faults, victims: faults.impair(victims, "drop"),
    "slow-link": lambda faults, victims: faults.impair(victims, links.TRICKLE),
    "slow-cpu": Faults.slow_cpu,
    "wrong-clock": Faults.wrong_clock,
    "most-clocks": Faults.most_clocks,
    "upgrade": Faults.upgrade,
    "half-upgrade": Faults.half_upgrade,
    "lose-archive": Faults.lose_archive,
    "go-back": Faults.go_back,
    "finalize": Faults.finalize,
    "flood": Faults.flood,
}
SUITES = {
    "crashes": CRASHES,
    "ailments": ["backup", "partition", "slow-link", "slow-cpu", "wrong-clock", "most-clocks", "backup"],
}
