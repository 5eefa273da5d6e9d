# A change was made twice across a short cut, and undid a later one

- State: fixed
- Kind: data
- Found by: an independent check of clients' requests
- Test: `ControllerTest.aChangeWhoseReplyIsLostIsNotMadeAgainOverALaterOne`

A node whose reply was lost sent its request to the controller again, and a zone that had been deleted meanwhile came back.

Each request now has an id, which follows its entry in the log, and every replica remembers the last 20,000. A repeat is answered from
those. A leader whose memory does not reach back to the first attempt grants nothing, so the caller gets 503. So does 0.12.0, which
cannot read a repeat.

Never resending would have been simpler, but fails every change that is under way when a leader dies. An expected value is no cure:
after the delete, the key is absent again.
