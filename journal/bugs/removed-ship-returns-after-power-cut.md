# After a power cut, a ship that was ended or merged on a shard's edge could come back, and a survivor could jump to the other ship

- State: fixed
- Kind: picture
- Found by: a trial of corrections
- Test: `PowerCutTest.aRemovedShipIsOffTheScreenSoonAfterBothShardsAreBack`

It takes shards that come back some seconds apart. Of 240 such cuts, with random speeds and delays, 16 were still wrong 40 s after both were back.

- The shard that came back first had no ghost of the suppressed track, and showed its ship. Only a track that had never been live could then carry a dormant one on.
  Now one that began during the other's downtime can too, and a suppressed ship under way is always dormant after a long outage.
- A survivor whose reports fell in the shard that was down looked silent, and so carried on as the merged ship, 300 m away. A survivor that a fault may have hidden is now waited
  for, 15 s, and a track at the merge's gap or with its identity then takes its place.

The ship is still shown until its own shard is back, and for some seconds more. Two of the 240 remain, in which [the boat cannot be traced](correction-lost-when-its-boat-cannot-be-traced.md).
