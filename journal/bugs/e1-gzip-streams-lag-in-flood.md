# When a flood meets a storm's flush, compressed streams can fall 11 s behind

- State: open
- Kind: overload
- Found by: the outside audit
- Test: `PYTHONPATH=testing python3 -m audit remote DIR --storm 60000 --flood-at 55 --seconds 380`

On three machines of 4 cores, offered 850,000 reports a second, 10.7% took over 3 s to reach a gzip reader, in 6 runs of 6. The nodes were 16 to 38% idle and the
client's machine was busy, so the cause is not known. Admission heeds the encoding of updates, but neither their compression nor any reader's lag.

No fix was tried. Only a real flood on cores of its own shows it, so it has no quick test. It needs separate machines.
