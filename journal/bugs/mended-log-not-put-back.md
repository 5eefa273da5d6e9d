# A log file that was mended in damaged/ is never put back

- State: fixed
- Kind: data
- Found by: an independent test of the logs
- Test: `BadDiskTest.aLogFileThatHasBeenMendedIsPutBack`

**How it showed.** On one node, a log file with a flipped bit was set aside. Mended to its original bytes, it was never read again, and the vouch that followed lost 168 saved observations.

**The cause.** Files were put back only together with a checkpoint and its store, and only into an empty log.

**The fix.** Each repair first takes back every log file in `damaged/` that is sound and provably carries on the log in use. If that empties the folder, the replica is whole again, and needs no vouch.
For reading `abandoned/`, see [abandoned-files-unreadable](abandoned-files-unreadable.md).
