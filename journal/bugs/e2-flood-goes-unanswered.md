# In a plain JSON flood on small nodes, some requests get no verdict within 3 s

- State: fixed
- Kind: overload
- Found by: the outside audit
- Test: `FullCoreFloodTest`

A verdict waits for the step that is running, for its own, and for its commit to be seen, which can be behind a third. In a flood's first seconds a starved worker's step took up to 2.5 s,
even with no rows: a birth costs 6 rows in its own step, and about 40 in the next seconds. One such worker holds up every request, since each has rows or ids for all shards.

**Mended.**

- Rows from water that a sensor has only just begun to report enter steps by slow start (`OverloadTest.aStarvedWorkerAnswersTheOnsetOfAFloodOfShipsInTime`).
- After each takeover, a refusal became 503, since the earlier attempt might have been saved. A submission now names its worker's epoch, and a later worker declines it. So that worker's refusal is
  final (`RouterTest.refusesOnceALaterWorkerHasFencedTheEarlierAttempt`).
- Collections of over 500 ms started elections. Bodies are let go once read, those that are shed have a budget, and crowded nodes collect with three threads.

**Tried and dropped.** Starting no step until a slow one was committed saved at least 4% less in the seeded rig, and a real run was worse. Counting births four times before a strain made no steady difference.

On two busy cores, a sample put 9% of one flood's requests over 3 s, though none got 503. See [the runs](../overload.md#on-starved-nodes). What is left to try is to bound the work that the tracker
does in one step, so that refusals need not wait for it.

To see it alone, run `PYTHONPATH=testing python3 -m audit local DIR --storm 3000 --node-cores 0-1 --faults calm flood`. That was not run again.

[Pacing the gateway](c4-json-swamps-event-loops.md) helped, and did not cure it. On one core, 12 to 18% of a flood of 540,000 a second had no answer in 2 s, against 39 and 63% before. Nearly all were sent in its first five
seconds. The first second's 25,000 to 45,000 rows are accepted before anything has queued. Pacing from the first body was not tried, since it would also refuse storms on busy machines. [The runs](../overload.md#the-gateway-takes-turns) have more.

**Since [births are rationed](../one-queue-one-deadline.md#births),** the model passes (`OverloadTest.soDoesOneWithEvenLessTime`). In real floods that the nodes can receive, a quarter to three quarters as many reports wait over 2 s as before. Many still do, so this stayed open.

**Since [steps are kept short and refusing is cheaper](../refusing-on-a-full-core.md),** 3 to 4% of the largest flood's reports wait over 2 s on a quiet core, against nearly all on 0.9.0.
What remained was a flood's first two seconds, and a core that [has no time for the ordinary load and the flood's bytes together](../refusing-on-a-full-core.md#the-floor). There most requests get 503 or time out.

**[Mended for such a core](../refusing-on-a-full-core.md#when-the-usual-load-must-give-way-too).** A refusal waits for one step, and steps are sized by time. With 15,000 objects on one quiet core, 1.5 and 2% of a flood's reports waited over 2 s, against nearly all on 0.9.0. `--objects 3000 --times 95` had 5%, on new nodes. A flood that the nodes [cannot receive](flood-beyond-what-nodes-receive.md) is still open.
