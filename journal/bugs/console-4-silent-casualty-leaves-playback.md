# A ship that goes silent in distress leaves playback after some minutes

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `playback.test.ts`, "a ship that is silent in distress"

The console guessed how long a track stayed on the screens: 200 s, or 600 s at anchor. Live keeps a casualty for 30 minutes. The history now says when
each track was shown ([its side](silent-distress-leaves-playback-api.md)), and the console draws it just then. The browser test gives the page a
prepared reply, since a real one takes half an hour.
