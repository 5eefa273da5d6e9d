# Playback, the incident's player and the exports disagree about ships between two reports

- State: fixed
- Kind: reads
- Found by: using the console on the New York sample
- Test: `WayTest.aShipIsInAnAreaWhileItsWayIsWhateverTheBoxAndTheSpan`

The player and the files lacked a ship that was entering the area, until her first report inside. The screen lacked one that crossed the view in a
silence, and drew one that only dead reckoning had carried there. Each had its own rule. They now share [one definition](../who-was-there.md).
