# A busy node could refuse a repeat of a saved report as `overload`

- State: fixed
- Kind: overload
- Found by: the outside audit
- Test: `BusyGatewayTest.aResentRepeatIsConfirmedThoughTheLinesBesideItAreRefused`, `UrgentBatchesTest`

A gateway that was behind answered 429, or took a body's distress alone and refused the other lines unread. Only a cell's worker knows what is saved,
and the first attempt may have gone through another node.

**The fix.** Such a body is now skimmed for each line's `sensor` and `seq`. The ids of all bodies that came meanwhile go to every shard in one question,
as bitmaps. A worker answers with its next commit, which proves that it still is the worker. The lines whose ids are saved, or could not be made out, are then read and
submitted as usual, and only the rest is refused. If a shard does not answer, or a large body of repeats gets no turn in 800 ms, the answer is 503.
So it is for a body with repeats that had to be dropped, since those that wait may hold only half of a node's memory for requests.

Beside each of three plain floods, the flooding sender repeated a saved report 150 times. All were confirmed in two. In the largest, 7 got 503 and none a refusal. On 0.7.0, 102 got 429.

**What failed or was ruled out.**

- 503 for all that a gateway sheds was tried and undone. It left a plain sender with no explicit refusal, and had it send the same rows into the flood again.
- Reading whole lines, to route each id to its cell's worker, costs 900 to 1,500 ns a line on a busy machine. The search for distress costs 40.
- One verdict for each body would not do, since the simulated sensors repeat one packet in 200, and a body has dozens.
- Keeping every body until the answer came made collections so long that they started elections.
- With at most two questions open, a body waited for two rounds, and up to 4.9 s on starved nodes. Now a further one leaves every 100 ms.

**What it costs.** A 429 waits for a commit on every shard. While one shard has no majority, all that a gateway sheds gets 503. Messages between nodes have new fields.

**Still unread.** A token that holds all the connections or memory that it may gets 429 before its body is received. That speaks only of its own attempt.
A line that names `sensor` or `seq` twice [is refused](line-with-two-ids.md).

Since 0.10.0 [only the owners](../one-queue-one-deadline.md#asking-only-the-owners) of a body's areas are asked (`RepeatFinderTest`, `RefusingTest`).

Since gateways [refuse without a worker's word](../refusing-at-the-gate.md), a body with repeats can get 429 if it is over 2 KiB and the cores are crowded, or if the search takes a second. That is not so if it says `Harbor-Resent` or comes from the Java client. A reply with status 200 still refuses no repeat
(`BusyGatewayTest.aReplyThatJudgesLinesNeverRefusesARepeat`).
