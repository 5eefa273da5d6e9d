"""A local cluster's archive, which is a folder beside the record."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from audit.clients.archivist import BESIDE_STORM
from audit.local_cluster import LocalCluster
from audit.log import Log
from audit.release import COMMAND

MOST_BEHIND_S = 300
UPLOAD_PERIOD_S = 60


def url(cluster: LocalCluster) -> str:
    return _folder(cluster).as_uri()


@contextmanager
def missing(cluster: LocalCluster, log: Log) -> Iterator[None]:
    """Puts a file in the folder's place, so that no node can read or write there."""
    folder, began = _folder(cluster), time.time()
    away = folder.rename(folder.with_suffix(".away"))
    folder.touch()
    yield
    folder.unlink()
    away.rename(folder)
    log.write("archive-missing", began=began)


def read_back(cluster: LocalCluster, log: Log) -> None:
    """Once the cluster says that its archive reaches the present, that alone must give all that was saved."""
    now = time.time()
    end_ms = round(now * 1000)
    while _reach_ms(cluster) <= end_ms:
        if time.time() > now + MOST_BEHIND_S:
            log.write("failure", what=f"the archive was over {MOST_BEHIND_S} s behind")
            break
        time.sleep(2)
    for box in BESIDE_STORM:
        command = [COMMAND, "export", f"--archive={url(cluster)}", f"--{box.query()}", f"--to={end_ms}"]
        export = subprocess.run(command, check=False, stdout=subprocess.PIPE)
        if export.returncode:
            log.write("failure", what="the archive could not be exported")
        log.write("observations", export.stdout.splitlines(), saved_by=now, box=box, span=(0, end_ms))


def _reach_ms(cluster: LocalCluster) -> int:
    status, reply = cluster.api().ask(0, "/v1/storage", 10)
    return int(json.loads(reply)["archive"]["observations"]["through"]) if status == 200 else 0


def _folder(cluster: LocalCluster) -> Path:
    return cluster.folder.resolve() / "archive"
