# A ship at anchor turned unconfirmed whenever its echo faded

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aShipAtAnchorWhoseFixesAreOnTimeStaysLiveWhileItsEchoFades`

While its transponder is on time, it now stays live and goes back to its fix. With another track within 160 m it is still doubted, since it would live on that one's plots; see [the transponder's record](../transponder-record.md).
