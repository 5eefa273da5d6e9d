# In an AIS log without times whose transponders' clocks disagree widely, guessed times can run backwards and double a ship

- State: open
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aLogWithoutTimesKeepsItsOrderThoughManyClocksAreOff`

`AisClock` follows the reports' seconds. Where they scatter over the whole minute it takes a busy log for a quiet one, and gains minutes until a
ship's run pulls it back. No fix has been tried.
