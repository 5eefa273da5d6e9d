# Some of the console's lists, exports and messages mislead

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none, since most take a browser on a cluster

- Alerts that arrive shrink Playback's map, to 203 pixels on a laptop, and that changes the area that is exported.
- While a ship is followed, the list fills with "gone" rows until it has none of the ships on the screen.
- While two nodes are down, Health calls a running feed "missing". A feed's alerts say "position unknown", give a raw time, and say twice that it is silent.
- The whole cluster holds 500 notes on tracks, and the refusal of one more gives no remedy.
- An incident's `play.html` draws no zones, and names holds by their ids. A resting ship's course is 0 in the CSV, and "unknown" on the screen.
- A file that ends in `.ZIP` is not recognised. An import says that `Name` has no effect, and `demo` that it skipped names, though both use them. Errors in zones quote internal paths.
