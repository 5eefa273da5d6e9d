# Twelve `meet` zones over a harbor hang its shard, and a restart then crashes every node in a loop

- State: fixed
- Kind: stalls
- Found by: an independent test of the stated limits
- Test: `RuleAlertsTest.manyRulesOverACrowdedHarbourWriteBoundedRecords`

One sweep gave each of 5,000 ships 20 holds for each rule, all in one record of 44 MB. A new worker's first record ran the same sweep with no check of size.

Each of a step's tasks now has a `Budget`: judging updates, repeals, reviewing pairs, and searching for new ones. It counts work and bytes, since a clock would make steps unrepeatable. What is left goes on in the next step.
Spreading alone would still have filled the heap with a hundred such zones, so a shard's rules share 200,000 pairs.

Three real nodes that 0.12.0 had left in the loop started on this build with all 5,001 tracks, their zones and their distress, and no report then waited over 0.4 s.
