# A worker refuses new objects past 500,000 tracks, about 2 GB, where the aim is 3 GB

- State: fixed
- Kind: overload
- Found by: the project's own benchmarks
- Test: `LargeTakeoverTest.aWorkerWithNearlyThreeGigabytesOfTracksHasRoomForAnother`

The limit is one constant. It had stayed because [larger takeovers](../sites.md#a-worker-of-3-gb) were late on a busy machine. It is now 700,000.

`takeover.py` ran once for each fault with 690,000 tracks, on six cores with the default heap. The cells gave no answer for 0.27 s after a kill, and 0.72 s after a freeze. All 200 requests were saved whole both times.
