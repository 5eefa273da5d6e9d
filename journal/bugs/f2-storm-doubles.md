# In a storm a few objects are on the screen twice for over 10 s, mostly with one track unconfirmed

- State: open
- Kind: picture
- Found by: the `tessaly-storm` scenario
- Test: `ShortfallsTest.aStormPutsNoObjectOnTheScreenTwiceForLong`

In 0.6.0, 2 of 48 full storms had an object live twice for over 10 s, and each had about 26 with unconfirmed tracks counted in. Another 48 seeds had none of the first kind.

Most of the second kind are a ship's first fix that is wild. It is shown as unconfirmed until the next fix, since what a transponder reports must be on the screen.
Nothing ties it to the ship's nameless radar track. No fix has been tried. The test shows the second kind only.
