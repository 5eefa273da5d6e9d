#!/usr/bin/env python3
"""Prints the open alerts, and then each later version once and in order, whichever node fails.

HARBOR_WATCH_URL lists the nodes, with commas between them. HARBOR_WATCH_TOKEN is an officer's token.
"""

import itertools
import json
import os
import sys
import time
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

NODES = itertools.cycle(os.environ["HARBOR_WATCH_URL"].split(","))
TOKEN = {"Authorization": f"Bearer {os.environ['HARBOR_WATCH_TOKEN']}"}


def get(url: str) -> Any:
    # A stream sends a cursor at least every second, so a longer silence means that its node has failed.
    return urlopen(Request(url, headers=TOKEN), timeout=5)


def show(alerts: list[Any], cursor_line: Any) -> str:
    for alert in alerts:
        print(json.dumps(alert), flush=True)
    if cursor_line.get("missing_shards"):
        print(f"Alerts of shards {cursor_line['missing_shards']} are missing.", file=sys.stderr)
    return str(cursor_line["cursor"])


def follow() -> None:
    cursor = None
    for node in NODES:
        try:
            if cursor is None:
                with get(f"{node}/v1/alerts") as reply:
                    listing = json.load(reply)
                cursor = show(listing["alerts"], listing)
            with get(f"{node}/v1/alerts/stream?after={quote(cursor)}") as stream:
                batch: list[Any] = []
                for line in map(json.loads, stream):
                    if "cursor" in line:
                        # A batch that has lost its cursor will come again, so it is shown only now.
                        cursor, batch = show(batch, line), []
                    else:
                        batch.append(line)
        except HTTPError as error:
            if error.code == 410:
                cursor = None
            elif error.code < 500 and error.code != 429:
                sys.exit(f"{error.code}: {error.read().decode()}")
        except (OSError, HTTPException, json.JSONDecodeError) as failure:
            print(f"Leaving {node}: {failure}", file=sys.stderr)
        time.sleep(0.2)


if __name__ == "__main__":
    follow()
