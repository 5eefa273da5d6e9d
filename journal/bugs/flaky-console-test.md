# The console's browser test can fail on a busy machine

- State: fixed
- Kind: tests
- Found by: a review of the tests
- Test: `console.test.ts`

Its moored ship was posted once at the start, by a call that gave up silently, and had to be in playback minutes later. Another test gave each zoom
a fixed 600 ms. The test that needs the ship now posts it, posts are repeated until saved, and each zoom waits for the address to show it.
