# A nameless track that has left its aircraft for other plots can stay live for over 10 s, miles from the right one

- State: open
- Kind: picture
- Found by: `harbor-watch skies`
- Test: `SkiesTest.norOneThatOtherPlotsHaveLedMilesOff`

After [the rule for close tracks](../two-only-while-shown-two.md), one of 200 open skies shows it. The two tracks lie 2 to 8 km apart on different courses, and both are still getting plots. One of them has begun on the aircraft's, and goes on by clutter or by another's.
Among flawed radars (`skies --mixed`) a few in 200 do, and one of those was of two close tracks that scans had seen together.

Doubting every young flight that is unfed for 8.5 s did not cure it, and cost 1.4 points of live time.

In `real-coast` seed 1300008, a false flight made of ships' plots counts as a ship's double for 15 s, from 3 km off.
