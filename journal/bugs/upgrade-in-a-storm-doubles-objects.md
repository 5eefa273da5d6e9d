# After all nodes restart in a storm, a deep overload can show an object twice for over 10 s

- State: open
- Kind: picture
- Found by: the audit
- Test: `RestartInAStormTest.noObjectIsLiveTwiceForLong`

It was seen when an upgrade stopped all nodes, and no record was kept. One run of `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` from 0.12.0, node by node, had no double.

The test stops all trackers for 15 s, and then refuses most reports for 40 s. Two of 16 such storms of 2,000 objects have a double, of 11 and 13 s. With only half refused, none has.
In one, a named track has had no fix for 72 s, and lives on stray plots 200 m from its ship's new track. In the other, a ship's track coasts beside an aircraft.
