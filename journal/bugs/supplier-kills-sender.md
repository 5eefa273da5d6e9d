# One bad answer from a token supplier stops a `Sender` for good

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `SenderTest.theLastTokenServesWhileItsSupplierFails`

The exception ended the timer's task, and with it all sending. `Token` now serves the last good token while the supplier fails, for the sender and the
readers alike. Any other failure to build a request becomes a failed attempt, which is sent again.
