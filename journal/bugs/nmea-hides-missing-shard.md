# The NMEA output leaves out a missing shard's tracks with no sign

- State: open
- Kind: feeds
- Found by: a review of the manual
- Test: none yet

No fix has been tried.
