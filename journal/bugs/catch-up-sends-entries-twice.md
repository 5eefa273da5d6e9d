# Over a slow link, a replica's catching up can take twice as long as it should

- State: fixed
- Kind: stalls
- Found by: an independent test of the fix for leader-resigns-during-catch-up
- Test: `CalmLogTest.anElectionAmidACatchingUpOverASlowLinkCostsLittleOfIt`

**How it showed.** One node of three was dead, and another caught up on 22 MB of log. At 5 Mbit/s the outage took 76 s and 46 MB were sent, where 0.6.0 took 39 s and 23 MB.

**The cause.** Each log queued up to 8 MB for a follower, whatever the link, so all 22 MB were queued at once: 35 s of that link's time. A follower ignores appends of an earlier term, so any election in that time wasted the rest of the queue,
and the new term's appends waited behind it. A second's silence is enough for one. The rule was the same in 0.6.0, so its runs were probably only luckier. Four plain runs of 0.7.0 sent 23 MB each.
With the follower paused once for 2 s, it sent 37 MB and took 68 s.

We first blamed the probe after a silence. That waits behind the queue, and repeats nothing.

**The fix.** A leader keeps no more on its way to a follower than has reached it in about the last second, plus 64 KiB (`SendWindow`). The queue is then a second or two long, and that is all that an election or a new connection can waste.
The run with the pause sent 25 MB and took 44 s. Entries count once they have arrived, stored or not, so a slow disk does not narrow the window.

**What it costs.** After a quiet spell, a burst takes a few round trips to reach its full rate, since the window doubles with each. A follower whose answers take over a second gets about one entry for each answer.
