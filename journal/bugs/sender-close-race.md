# A packet that is sent while the `Sender` closes never gets a receipt

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `SenderTest.aPacketThatMeetsTheCloseIsRefusedOrAnswered`

`send` tested for closing before it took its room, and `close` could run in between. It now tests once it holds the room, all of which `close` needs.
Refusing from the moment that `close` is called would have broken programs that resend from a receipt's callback.
