# Nameless aircraft over a coast are live for only 82% of the time

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `SkiesTest.theyAreLiveAsLongOverACoastAsOverOpenSea`

Over open sea it is [98.6%](../flights.md). The test's two skies give 85%. It has not been traced. Left to try: count no plot of an unproven flight as clutter.
