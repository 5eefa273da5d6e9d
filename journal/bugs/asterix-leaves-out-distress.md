# Beyond 65,536 tracks, `asterix` may leave out one in distress

- State: open
- Kind: distress
- Found by: a reading of the feeds
- Test: none yet

`AsterixRelay` gives numbers to whichever tracks come first, and logs only how many it left out. It has not been reproduced.
