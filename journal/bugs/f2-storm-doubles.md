# In a storm a few objects are on the screen twice for over 10 s, mostly with one track unconfirmed

- State: open
- Kind: picture
- Found by: the `tessaly-storm` scenario
- Test: `ShortfallsTest.aStormPutsNoObjectOnTheScreenTwiceForLong`

In 0.6.0, 2 of 48 full storms had an object live twice for over 10 s, and each had about 26 with unconfirmed tracks counted in. [This release](../doubles-of-0.8.0.md) has about as many of the second kind. Traces show three:

- A ship at anchor whose first fix is wild. It is shown as unconfirmed until the next fix, three minutes later. The same reports would come from a small boat that no radar sees, which must be on the screen.
- Two tracks that coast through a silence, while one ship turns to where the other's track is.
- A track in a crowd that has lost its ship and lives on its neighbours' plots, or whose ship's fix has gone to a new track.

Merging every unconfirmed track that takes turns with a live one was tried. It took two storms from 8 such spells to 6, but 24 of 27 such merges of nameless tracks in another joined two real ships.
It is kept only where one of the two is a newcomer.

In 0.9.0, 13 of the 41 such spells in ten storms of 8,000 objects were read. Six were a [wild first fix](wild-first-fix-shown.md), which no rule can mend. The rest were tracks in a crowd, or after a silence,
each for its own reason, and none has had a fix. The spells of over 5 s with both tracks live were of the second kind above. [The count](../doubles-of-0.9.0.md) has hardly moved.

On `real-coast`, a like double came from a ship at anchor that states no size. Its first fix, 20 to 50 m from its echo, was on the screen for three minutes. Where radars see nearly every ship, the two are
now joined after twelve scans (`SizeTest.aShipAtAnchorThatStatesNoSizeIsShownOnceFromItsFirstFix`, which fails without that). All 13 such joins in five runs were right. The cost is that a boat which lies that close
to a yacht that no radar sees gets the yacht's name until the next fix.

One run of `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup`, from 0.9.0 to 0.11.0 on three overloaded cores, had three harbor ships on two live tracks each for 10 s.
That was about 22 s after all nodes had restarted, while reports took up to 20 s and many were refused. Two of the second tracks were new, and one pair was of two older tracks. It was not traced, and its record was not kept.

[The rule for close tracks](../two-only-while-shown-two.md) decides only which track is live, and does not mend these.
Twelve storms of 20,000 objects from seed 2100001 had 100 such spells under 0.12.0, 123 with that rule and `Encounters`, and 119 later. So 0.13.0 has about a fifth more, and the cause was not found.

Two cures were run on twelve storms of 8,000, which had 49. Taking tracks that were never live [off the screen sooner](f10-rough-input.md) left 48.
Doing so for suspected tracks that two scans have missed left 45, but real ships left the screen a tenth more often, so it was not kept.

On real nodes with no fault, one run in twelve of `cpu.py --rate 400000` (seed 1302) had an object live twice for 11 s. It was not traced.

A false flight that lives on ships' plots is now [doubted](../doubles-in-floods.md#false-flights-in-a-storm). Tracks that coast through a silence are not: seed 3300006 at full size had such a double of 11 s.
