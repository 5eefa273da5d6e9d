# With no archive, a flood of false distress costs a real casualty its record

- State: fixed
- Kind: data
- Found by: 3,000 false calls beside two real ones, on three nodes that were built to keep 3 MB
- Test: `CasualtyRecordsTest.oneSensorsFloodOfCallsNeitherHoldsUpNorPushesOutAnothersCasualty`, `CasualtyRecordsTest.noFloodDoesSoToAnAcknowledgedCasualty`

Casualties are [copied](../casualties-without-an-archive.md) 100 at a time, the least copied first, so every new call went before a casualty that was being followed.
The two real ones kept 166 and 105 of their 330 reports. All shared one room too, from which the oldest go.

Sensors with over 100 casualties at once now have a queue and room apart. In the same trial, with the copying node killed, both kept all 330, also through a backup and a restore.
The flood's own are still copied at under ten a second, so a real casualty that only a flooding sensor had reported could lose some. So could any, if a flood was spread over many sensors' names.

Nothing in the calls tells those apart, but an officer does. Acknowledged casualties now have a third queue and room, and are copied from the start into it. If over 100 of one sensor's
are acknowledged, as in bulk to silence them, those count as a flood again.
