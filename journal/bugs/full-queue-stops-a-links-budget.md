# A full queue could drop the answer to a mark, which stopped forwarded reports and replies to that peer

- State: fixed
- Kind: stalls
- Found by: reading the code, in an independent test of the replicas
- Test: `PeerLinksTest.aMarkIsAnsweredThoughTheQueueIsFull` and `PeerLinksTest.aConnectionThatIsToCloseSendsNothingMoreHoweverOftenItIsTold`

A mark is asked once, and a link's budget counts nothing behind an open mark of the logs. Its answer was dropped like any frame while 32 MB were queued. It is now queued all the same.

Beside it, `closeSoon` stopped a connection by adding half of the largest number to its count of queued bytes. A second call overflowed that, so pieces were sent after one that was missing. It now sets a flag.
