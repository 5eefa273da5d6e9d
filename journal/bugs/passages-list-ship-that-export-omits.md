# *Who was here?* listed a ship that had left on her way to her next report

- State: fixed
- Kind: reads
- Found by: an independent test of the clients
- Test: `PassagesTest.oneThatHadLeftOnItsWayDoesNotCount`

It counted her last position for as long as that was shown. It now takes her place on the leg as the period begins, as playback and exports do.
