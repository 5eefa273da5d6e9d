#!/usr/bin/env python3
"""Sends observation lines from standard input, so that each is saved once or refused, whichever node fails.

HARBOR_WATCH_URL lists the nodes, with commas between them. HARBOR_WATCH_TOKEN is a sensor's token.
"""

import itertools
import json
import os
import sys
import time
from http.client import HTTPException
from urllib.error import HTTPError
from urllib.request import Request, urlopen

NODES = itertools.cycle(os.environ["HARBOR_WATCH_URL"].split(","))
TOKEN = {"Authorization": f"Bearer {os.environ['HARBOR_WATCH_TOKEN']}"}


def send(body: bytes) -> str:
    """Returns "saved", the reason for a refusal, or "unknown" if an attempt that got no answer may have saved it."""
    in_doubt = False
    while True:
        # A repeat has the same sensor and seq, so it is never applied twice.
        request = Request(f"{next(NODES)}/v1/observations", body, TOKEN | ({"Harbor-Resent": "1"} if in_doubt else {}))
        try:
            with urlopen(request, timeout=3) as reply:
                refused = json.load(reply)["refused"]
        except HTTPError as error:
            if error.code < 500 and error.code != 429:
                sys.exit(f"{error.code}: {error.read().decode()}")
            in_doubt |= error.code >= 500
            time.sleep(float(error.headers.get("Retry-After", 0.2)))
        except (OSError, HTTPException):
            in_doubt = True
            time.sleep(0.2)
        else:
            # A refusal speaks only for its own attempt.
            return "saved" if not refused else "unknown" if in_doubt else str(refused[0]["reason"])


if __name__ == "__main__":
    # One line at a time keeps this short. A request may have 10,000, and its reply then numbers those that were refused.
    for line in sys.stdin.buffer:
        print(send(line), flush=True)
