# On TCP, a distress sentence with no line end waits for the next sentence

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `BacklogTest.aWholeSentenceWithNoLineEndDoesNotWaitForTheNext`

A DSC alert and a MAYDAY text, each whole, raised nothing for 30 s. The reader of lines waited for a line break or the start of another message.

A sentence with a sound checksum is now read once its live stream has been quiet for 0.3 s. So is a Mode S frame that has its semicolon, which has no test.
It is not read at once, since a receiver's name and time may follow the checksum in the next packet. SBS and observation lines still need their line ends.

Cost: if such a suffix comes over 0.3 s late, it is counted as damage and the sentence is dated by its arrival. The tester's case passes on real processes.
