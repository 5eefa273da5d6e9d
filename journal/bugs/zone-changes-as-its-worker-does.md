# A zone that is put or redrawn just as a shard changes its worker can call a ship that passed there shortly before, or miss one in a part that it lost

- State: open
- Kind: rules
- Found by: a review of the fix for redrawn zones
- Test: `EvidenceTest.norIfTheNextWorkerIsTheFirstToGetTheZone`

A shard [notes each change of a zone](redrawn-zone-after-takeover.md) as its worker gets it. A new worker cannot tell when the zones that it finds were confirmed, since a zone has no time of its own.
It then judges a ship's way since its last report by them alone. The same goes for these:

- The old shapes of 15 minutes take over 256 KB, which is 16,000 corners or some 2,000 circles. The rest are only in the worker's memory, up to a million edges.
- The ship's last update was under 30 s older than the change, and its track has changed worker since.

Taking the new worker's first step for the zones' time would hide every passage during an outage. Left to try: a time in each stored zone.
