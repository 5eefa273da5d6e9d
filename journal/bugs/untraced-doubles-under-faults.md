# In a deep overload, an object is now and then live twice for over 10 s

- State: open
- Kind: picture
- Found by: the audit and the fault suite
- Test: `TransponderTest.soIsOneThatHasStoppedAgainByThen`

It was seen on separate machines; [in a storm with a kill](lost-track-live-again-after-handoff.md); [on twelve new nodes](../cold-nodes.md); [in a flood](../refusing-on-a-full-core.md); and in most runs of `faults overload-both`.

Three causes are mended, each with a test in `RestartInAStormTest`:

- A ship's track passed to a drone's plots, and its kind and its past kept both live.
- A track [lived on stray plots](upgrade-in-a-storm-doubles-objects.md).
- A boat left its berth while its water was closed. Its track at rest grew no vaguer, and scans were slow to count as misses again. It is now unconfirmed once scans see a neighbour 20 s after it.
  In eight simulated closures that had shown it, spells of 7 s or more fell from 19 to none.

`faults overload-both` was then run twice on four cores that had other work, so that reports took 25 s. One run had no long double, and the other nine, of up to 33 s.
In the five that were listed, a nameless track had had no report for 14 to 29 s, and lay 200 to 500 m from a named one.

While scans are refused, none counts as a miss, so no such track was ever taken for left behind. One is now unconfirmed, until its next report, if a craft under way is first heard where it can have gone
(`TransponderTest.aBoatThatIsFirstHeardWhileItsPlotsAreRefusedIsLiveOnce`). At first the doubt lapsed every 9 s, since a track with no scans makes no searches that would renew it.

That does not help if the craft has stopped again by then. Doubting every nameless track in closed water would, but zones would then judge none of them.

Two runs of three on busy cores also showed it after all senders had been frozen for 103 s, and had then flushed their backlogs. The longest spell was 49 s, with a named track 2.5 km from its ship and a nameless one on it. Those runs were void, and were not traced.

The doubles of `harbor-watch flood` have since been [traced by replay](../doubles-in-floods.md), and both of their causes mended (`FloodedCoastTest`). A boat that stops again in closed water is still open, and `faults overload-both` was not run again.
