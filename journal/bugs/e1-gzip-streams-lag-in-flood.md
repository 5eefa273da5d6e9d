# When a flood meets a storm's flush, compressed streams can fall 11 s behind

- State: open
- Kind: overload
- Found by: the outside audit
- Test: `ShortOfTimeTest.aWorkerWithTimeToSpareAcceptsLessWhileCompressionIsFarBehind`

On three machines of 4 cores, offered 850,000 reports a second, 10.7% took over 3 s to reach a gzip reader, in 6 runs of 6. The nodes were 16 to 38% idle and the
client's machine was busy, so the cause is not known. Admission heeded the encoding of updates, but not their compression.

A strained worker now gives way while its node's compression or views are over 700 ms behind (`OverloadTest.lateViewsAndCompressionHoldBackAFloodButNoUsualLoad`).
One that is not strained does not, since any reader could then close ingest by asking for old updates. Telling a live reader's work from that would close the gap.

Whether this cures it is not known. On one machine, a gzip reader beside a flood was at most 1.4 s behind, both before and after. The run that shows it needs separate machines:
`PYTHONPATH=testing python3 -m audit remote DIR --storm 60000 --flood-at 55 --seconds 380`.
