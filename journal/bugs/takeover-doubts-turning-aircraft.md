# After a takeover, a nameless aircraft that turns can be unconfirmed for over 24 s, where it would have been live

- State: open
- Kind: picture
- Found by: small worlds, played with and without a takeover
- Test: `SmallWorldsTest.aTakeoverLeavesANamelessAircraftThatTurnsLive`

`harbor-watch worlds --seed 605 --worlds 1 --variant takeover` shows it. The aircraft stays on the screen. Under 0.6.0 the takeover made no such difference in this world.

It appeared when flights came to be judged by their `Foresight`, whose record is not in the track's row. Counting an unbroken run since the takeover cured three other
worlds, but not this one, whose cause was not traced further.
