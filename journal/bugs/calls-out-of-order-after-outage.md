# If the cluster is away or paused, or two feeds hear a ship, an alarm can stay on a ship that has cancelled, until it runs out

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallOrderTest`, `CallsTest`, `FeedTest.wordsWithoutAPositionOutlastAnOutageAndARestartHoweverOldAndKeepTheirOrder`

It showed in four ways:

- A cancellation without a position that was over 25 s old was dropped.
- A call that was in flight to a paused node was dated by the node's waking, which put it after its cancellation.
- Two feeds heard a MAYDAY and one its cancellation. The other went on marking the ship's positions, and each mark was a new call.
- Cancellations counted toward a token's 200 calls, and the 429 refused their whole batch.

## The cause

An observation had one time, which must be recent. So a feed or a node that passed a word on had to date it anew or drop it, and each guessed the order from the little that it knew.

## The fix

- An observation can state `signal_age_ms`. Marks, renewed signals and placed calls all do. The tracker keeps the time of the newest word, and alone decides. Of two words of one moment the call wins,
  so a feed dates such words a millisecond apart.
- A call carries its `time`, since an age is wrong by as long as the request was held up.
- A cancellation goes to calm tracks too, and a row keeps it for an hour. A craft with no track has nowhere to keep it, so the feed offers it again for 15 minutes, and a node gives it to each new track.
  That was later undone for a cancellation that has a position: see [placed-cancellation-misses-its-call](placed-cancellation-misses-its-call.md).
- The controller keeps cancellations in a table of their own, with room of their own. A call that finds no room is `full`, and holds up no other.

`CallOrderTest` plays 150 random orders from two feeds, with delays of up to 5 minutes, handoffs and takeovers. On three real nodes with three feeds, all nodes were paused for 45 s while ships called and cancelled.
Each alarm ended as its ship's last word said. 0.8.0 kept three cancelled alarms.

## What it cost

Batches have a version 4, and stored observations a new optional value. A batch in memory takes four more bytes a row. A feed posts every 4 s for 15 minutes after it hears a cancellation.
If a cancelled call comes for a craft that had no track, its alarm shows until the next of those posts, which was 6 s in the real run.

At first a calm track that knew of a cancellation counted as one that had called, once its row was read. A ship's cancellation then missed its call across an edge. The row now tells the two apart.
