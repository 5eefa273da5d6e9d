# During a takeover a healthy node refuses calls with 429, after which a sender need not repeat them

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `WaitingCallsTest.callsWaitOutATakeoverAndOneTooManyIsToBeSentAgain`

A call for a ship with no track waits for every shard, and a node took 16 posts at once: 14 of 30 were refused as one node froze for 3 s. It now takes 128 for a token, and
refuses more with 503, after which a sender repeats.
