# While answers take 2 to 3 s, as from a very slow disk or shard, a node refuses reports that it could have published in time

- State: open
- Kind: overload
- Found by: a review of the tests that changed with the gateway
- Test: `SenderQueuesTest.norIsItIfTheyTakeOverTwoSeconds`

A [gateway's window](../refusing-at-the-gate.md) holds what is saved in 2 s, and a slower answer opens none. So a sender then has only the fixed part, of 4 MiB for each core. In the model, a steady sender whose answers took 2.2 s had 38 of 61 bodies refused.
After a flood whose answers took 1.5 s, the window needs 4.5 s to open again, where 2 s did before.

0.14.0 freed every place after 600 ms, and so refused none of these, but [collapsed when short of CPU](window-is-no-bound.md). The refusals are explicit. A window of 2.5 s was not tried: it would leave half a second for publishing.
