# On a very busy machine, a sender stays refused after its flush has ended

- State: fixed
- Kind: overload
- Found by: an independent test of the fixes for overload
- Test: `SenderQueuesTest.aSendersUsualLoadIsReadAgainAfterItsFloodHoweverSlowTheAnswers`

**How it showed.** One node shared two cores with 20 busy processes. A sender posted 10,000 lines three times a second, and flushed 300 bodies at once. The flush was over in 3 s, but half of its ordinary posts got 429 for up to 16 s. 0.8.0 did not do that.

**The cause.** [A flood's reading rests](c4-json-swamps-event-loops.md), and each body that a rest refused marked its sender as a flood for another second. On a busy machine one large body earned a rest that was longer than the gap to the next. So the rests kept themselves going.

**The fix.** The gateway works out the queue that the refused bodies would have made, at twice the time that this sender's bodies take to read. The mark is renewed only while that queue stands. Never renewing it would let a true flood out each second.

On real processes, four trials then had no 429 from 4 s after the flush began.
