# A simulator's heading turns a radar's relative bearings

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `RadarTargetsTest.aSimulatedHeadingIsNotBelieved`

`THS` with mode `S` was taken for a true heading. It now counts as none, as a simulated fix does, and the targets are counted as lacking
one.
