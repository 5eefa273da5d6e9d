# Clients with no token could hang or end a node by not reading the console's script

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `GreedyClientsTest.aFileOfTheConsoleIsHeldOnceForAllWhoDoNotReadIt`

3,500 connections asked for the 2.3 MB script and read nothing. The node grew by 6 GiB and saved no post in time. Netty copied the whole file into
direct memory for each, and nothing counted it. The wider mistake was that limits counted requests, each endpoint in its own way or not at all.

Now there is one budget, `ClientMemory`, of a fifth of the heap. `Client` sits in each connection's pipeline and counts every head and every write, so
no endpoint can leave them out. Endpoints add what they keep, such as a reply's body or a copy of the picture, and what several share counts once.
Replies go in slices of 64 KiB. When the budget is spent, clients that have stalled for 2 s are cut, and then those of the token that holds most. A
new request gets 429 instead. A client that takes nothing for 60 s is cut anyway. The same load now adds 250 MiB.

Reading the code showed three more ways in, which are closed too: requests that are sent ahead on one connection, thousands of tiny headers in a head
that never ends, and the ids that each view keeps. A reply that was not read also kept its permit, so four stalled clients stopped all playback.

It costs a lock for each head and write. One token gets at most half of the budget. With the default heap that is about 100 CoT streams or 600 views
of 60,000 tracks on a node. Heads that are still incomplete are not counted: the limits on their size and on connections bound them.
