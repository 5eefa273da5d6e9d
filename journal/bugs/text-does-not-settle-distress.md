# A safety text may raise an emergency though it is no call, or only a warning though it is one

- State: unavoidable
- Kind: distress
- Manual: feeds.md
- Found by: a review of the known issues
- Test: `SafetyTextTest.onlyTheFormOfACallIsOneAndAllOtherTalkOfTroubleGoesToAPerson`

"SOS LIGHT" is a call from a boat of that name, and talk of a lamp from any other. "FIRE IN ENGINE ROOM" may be the sender's or a neighbour's. The bytes are the same.

So what has the form of a call raises an emergency, and any other text that is not plainly routine raises an alert that shows an officer the words. See [safety-texts](../safety-texts.md).
