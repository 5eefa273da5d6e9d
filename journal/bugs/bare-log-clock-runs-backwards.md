# In a busy AIS log without times whose seconds scatter, guessed times ran backwards and doubled ships

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aLogWithoutTimesKeepsItsOrderThoughManyClocksAreOff`

`AisClock` follows the reports' seconds. Where they scattered over the whole minute it took a busy log for a quiet one, and gained minutes until a
ship's run pulled it back. The real log that showed it merges relays whose streams drift over four minutes apart in ten.

How far ships sail between their own reports now tells how much time a report stands for (`Pace`). A dense log's clock runs by that, and a ship under way keeps
its own distance from the clock, also when a station sets it. In that log of 122 ships, those shown twice for over 10 s fell from 41 to 5.

**What failed.** Letting every ship keep its lead made each slip permanent, and ships at rest ratcheted up to 50 minutes ahead. Letting three ships' runs move the
clock made it flap between the relays. Keeping guesses from before the pace was known left ships seven minutes ahead for good.

**What is left.** The pace is known only once some ship has reported twice, so the first few dozen reports can still be minutes off. `decode` says that such a log's times are guessed.
