# When a casualty sinks, her alarm can pass to a lifeboat that radar first saw close beside her, and sail away with it

- State: open
- Kind: distress
- Found by: an independent test of the picture
- Test: `AlarmLifeTest.theAlarmStaysAtTheWreckWhenThatLifeboatLeaves`

With the boat 60 m off for 100 s, the alarm ended over 500 m from the wreck in four runs of five. The boat [is shown](lifeboat-beside-casualty-has-no-track.md), but passes for her other end, so the one plot that is left is taken for hers.
No fix has been tried. Left to try: counting it as company when the other plot has stayed where she was, since a hull's ends lie evenly about that.
