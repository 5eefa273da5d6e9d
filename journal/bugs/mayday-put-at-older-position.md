# A MAYDAY is put at the position that arrived last, and not at the newest

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisSignalsTest.aCallIsPutAtTheNewestFixInWhateverOrderTheyCame`

The feed's `Calls` replaced a sighting without comparing times. It now keeps the newer, unless that is dated ahead of the arrival.
A late feed posts such a signal as a call and no longer as a position, which had dated an old fix anew in `/v1/last-known`. So it
is in the alert, and not among the stored observations.
