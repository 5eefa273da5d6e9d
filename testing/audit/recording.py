"""Runs every client, each in a process of its own, for as long as a block lasts."""

import multiprocessing
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.api import Api
from audit.clients.archivist import Archivist
from audit.clients.caller import Caller
from audit.clients.driller import Driller
from audit.clients.feeder import Feeder
from audit.clients.lookout import Lookout
from audit.clients.mover import Mover
from audit.clients.officer import Officer
from audit.clients.planner import Planner
from audit.clients.reader import Reader
from audit.clients.registrar import Registrar
from audit.clients.reuser import Reuser
from audit.clients.sampler import Sampler
from audit.clients.sender import Sender
from audit.clients.supervisor import Supervisor
from audit.clients.trespasser import Trespasser
from audit.clients.warden import Warden
from audit.clients.watchkeeper import AlertReader, Watchkeeper
from audit.log import Log
from audit.release import FORK, Release

HEAD_START_S = 4
DRAIN_S = 10


@contextmanager
def recording(api: Api, folder: Path, seed: int, release: Release, access: list[str], move_replicas: bool) -> Iterator[None]:
    """`access` holds the options with which a command reaches the cluster."""
    stop_sending, stop_asking, stop_reading = FORK.Event(), FORK.Event(), FORK.Event()

    def start(name: str, work: Callable[..., None], *arguments: object) -> multiprocessing.process.BaseProcess:
        process = FORK.Process(target=work, args=arguments, name=name, daemon=True)
        process.start()
        return process

    readers = [
        start(habit.__name__, habit, Reader(api, Log(folder, f"stream-{habit.__name__}")), stop_reading)
        for habit in (Reader.steady, Reader.roaming, Reader.narrow, Reader.napping)
    ]
    askers = []
    for node in range(len(api.urls)):
        readers.append(start("pinned", Reader(api, Log(folder, f"stream-node-{node + 1}")).pinned, stop_reading, node))
        askers.append(start("officer", Officer(api, Log(folder, f"officer-{node + 1}"), node).run, stop_asking))
        askers.append(start("lookout", Lookout(api, Log(folder, f"lookout-{node + 1}"), node).run, stop_asking, release))
        keeper = Watchkeeper(api, Log(folder, f"watchkeeper-{node + 1}"), node)
        askers.append(start("watchkeeper", keeper.run, stop_asking, release))
    for home in (None, *range(len(api.urls))):
        reader = AlertReader(api, Log(folder, "alerts-roaming" if home is None else f"alerts-node-{home + 1}"))
        readers.append(start("alert reader", reader.run, stop_reading, release, home))
    readers.append(start("sampler", Sampler(api, Log(folder, "stream-binary")).run, stop_reading))
    readers.append(start("warden", Warden(api, Log(folder, "warden")).run, stop_reading))
    archivist, began = Archivist(api, Log(folder, "archivist")), time.time()
    readers.append(start("archivist", archivist.run, stop_reading))
    time.sleep(HEAD_START_S)
    newest_binary = 1 if release.version < (0, 5) else 2
    sender = start("sender", Sender(api, Log(folder, "sender"), seed, newest_binary).run, stop_sending)
    caller = start("caller", Caller(api, Log(folder, "caller")).run, stop_sending, release)
    driller = start("driller", Driller(api, Log(folder, "driller")).run, stop_sending, release)
    trespasser = start("trespasser", Trespasser(api, Log(folder, "trespasser")).run, stop_sending, release)
    others = [
        start("planner", Planner(api, Log(folder, "planner")).run, stop_sending, release),
        start("registrar", Registrar(api, Log(folder, "registrar")).run, stop_sending, release),
        start("supervisor", Supervisor(api, Log(folder, "supervisor")).run, stop_sending, release),
        start("reuser", Reuser(api, Log(folder, "reuser")).run, stop_sending, release),
    ]
    if release.version >= (0, 5):
        for name, restarts in (("steady-feed", False), ("restarted-feed", True)):
            others.append(start(name, Feeder(api, folder, access, name).run, stop_sending, release, restarts))
    if move_replicas:
        others.append(start("mover", Mover(api, Log(folder, "mover")).run, stop_sending))
    yield
    stop_sending.set()
    sender.join()
    caller.join()
    driller.join()
    trespasser.join()
    Lookout(api, Log(folder, "lookout-last"), 0).last_look(began)
    Watchkeeper(api, Log(folder, "watchkeeper-last"), 0).last_look()
    time.sleep(DRAIN_S)
    # The streams outlast the reads that are held against them.
    stop_asking.set()
    for asker in askers:
        asker.join()
    time.sleep(HEAD_START_S)
    stop_reading.set()
    for client in (sender, caller, driller, trespasser, *others, *askers, *readers):
        client.join()
        if client.exitcode:
            raise RuntimeError(f"the {client.name} client failed, so the record is incomplete")
    archivist.everything(began)
    archivist.by_index(began)
    archivist.silences(began)
