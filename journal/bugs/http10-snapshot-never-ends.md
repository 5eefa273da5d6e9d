# A snapshot had no end for an HTTP/1.0 client that asked for keep-alive

- State: fixed
- Kind: reads
- Found by: an independent check of clients' records
- Test: `PictureEndpointsTest.aSnapshotEndsForAClientOfHttp10ThatAsksToKeepItsConnection`

HTTP/1.0 has no chunks, so only closing the connection can end a reply of unknown length. Vert.x kept it open. The connection of any HTTP/1.0 `GET` is
now closed after the reply.
