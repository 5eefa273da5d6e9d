# A cursor in a stretch that its shard has lost gets 200 and an empty stream, again and again, once the log has grown far past it

- State: fixed
- Kind: reads
- Found by: an independent test of the core
- Test: `LostCursorTest`

**How it showed.** A node went back to an older disk, and took 16,000 reports a second for four minutes. A reader then resumed. Each attempt got 200, no update, and an end after some seconds.

**The cause.** The reader found out only by reading every later page of the log. The status leaves after 1 s, so the verdict came as a plain end, and the next attempt began the scan afresh.

**The fix.** If a whole page holds nothing that follows the cursor, the reader fetches the entry at the cursor's own index. A log that goes on after a loss skips every sequence that it may have used, so a later sequence there proves the loss.

**A wrong guess.** An entry that names a later predecessor than the cursor proves nothing. A stray record, which follows one that failed, does so too.
