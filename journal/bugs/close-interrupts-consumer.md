# Closing a reader interrupts its consumer, which closes any channel that it is writing

- State: fixed
- Kind: feeds
- Found by: a review of the code
- Test: `UpdateReaderTest.closingLetsTheConsumerFinishItsCall`

`Follower.close` interrupted its thread at once. It now gives a call that is under way 5 s to end, so a consumer that is blocked for good still cannot
hang the close.
