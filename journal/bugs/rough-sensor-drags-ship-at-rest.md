# A rough second sensor that gives a ship's identity drags it, at rest, up to a kilometre from its own sharp fixes

- State: open
- Kind: picture
- Found by: an independent test of the distress fixes
- Test: `RoughFixesTest.aShipAtRestStaysAtItsSharpFixes`

A ship at rest sent fixes good to 10 m every 10 s. Beside a sensor with errors of 300 m it was over 100 m off for 449 s of 538, and with distress positions good to 1,000 m up to 963 m off. 0.6.0 and 0.7.0 do the same.

By reading, `Relays.hash` rounds a fix to 11 m, so those of a ship at rest hash alike. Once the rough sensor has spoken last, `Relays.isRepeat` takes each for a relay's repeat, and it moves nothing.
A fix that is far sharper than its track should not count as a repeat. No fix has been tried.
