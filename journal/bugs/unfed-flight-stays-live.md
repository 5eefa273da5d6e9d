# A nameless aircraft under slow radars can be live twice for over 10 s

- State: fixed
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `BrokenWorldsTest.aFlightUnderSlowRadarsIsLiveOnce`

In two minutes, 19 objects were live twice for over 10 s, the longest for 88 s. Nine were nameless aircraft at 120 to 270 m/s, under radars that scan in 4 to 12 s with errors of some hundred metres.
One track had had no plot for 11 to 19 s and stayed live, while another, 150 to 730 m off, took the plots.
The other ten were [named aircraft](radar-track-live-beside-named-flight.md), [long ships](long-ship-live-at-antenna-and-middle.md) and [a boat](named-boat-live-twice.md).

A flight's rival was sought only within 500 m, whatever the errors, and a merge waits for four scans. Now [the rule for close tracks](../two-only-while-shown-two.md) leaves only one live.
That coast's record was not kept, so the fix is shown on our own skies. Tracks that lie miles apart [can still double a flight](stray-flight-lives-on-clutter.md).
