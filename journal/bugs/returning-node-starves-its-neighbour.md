# A node's return had a healthy node on the same machine called slow, and all workers went to the third

- State: fixed
- Kind: stalls
- Found by: tracing the yardstick's storm
- Test: `GossipTest.aNodeIsNotStarvedByTheStartOfAnotherOnItsHost`

In four storms of seven, three of them on 0.14.0, a survivor logged `slow` 6 to 19 s after the killed node was started again, and gave up all its workers. In one, the third node then ran all six for 10 s.
Putting that right took four more handovers.

The first guess was that its appends had looked slow. But a leader does not time a follower that stands by, and judges none of a single other. That leaves `Starvation`: the returning node took over three of the six shared cores
to catch up and compile, and a verdict lasts for 10 s after its cause has gone.

A node now finds no starvation while another at its address is starting, for at most a minute. No node was called slow in seven storms since. Nodes that share a machine under different addresses, as containers may, can still be misjudged so.
