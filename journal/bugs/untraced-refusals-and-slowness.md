# A steady sender has been refused beside many readers, and a healthy node has called itself slow

- State: open
- Kind: overload
- Found by: trials on real nodes, and an independent run at full size
- Test: none, since each was seen on real processes under load, and is not traced

- Beside 200 readers of snapshots, a steady sender got 429 for two posts in five.
- In a run of 15 minutes with no fault, one node called itself slow three times, for up to 89 s, and gave up its workers. Its disk was over 60% full.
- With the Java client, one takeover refused 11.8% of the next five seconds. A fix followed, which was not measured.
