# A rough second sensor that gives a ship's identity drags it, at rest, up to a kilometre from its own sharp fixes

- State: fixed
- Kind: picture
- Found by: an independent test of the distress fixes
- Test: `RoughFixesTest.aShipAtRestStaysAtItsSharpFixes`

A ship at rest sent fixes good to 10 m every 10 s. Beside a sensor with errors of 300 m it was over 100 m off for 449 s of 538, and with distress positions good to 1,000 m up to 963 m off. 0.6.0 and 0.7.0 do the same.

The fixes of a ship at rest are all alike. Once the rough sensor had spoken last, each passed for a relay's repeat, and moved nothing. And a ship that reports every three minutes was outvoted in between.

A sharp fix at rest that agrees with the rough one before it is now no repeat. A rough fix that agrees with the sharp ones of a ship at rest is listed on its track, and raises its alarm, but does not move it.
Holding that only while the sharp fixes kept their rhythm failed for a ship that had been heard once, so it holds for 400 s. On three real nodes the ship stayed within 2 m, against 114 m under 0.8.0.

If a ship leaves just as its sharp fixes stop, and the rough ones state no speed, its track waits until they are four of their errors off, or those 400 s have passed.
