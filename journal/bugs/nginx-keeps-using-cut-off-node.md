# Behind the example for nginx, a third or more of calls get 503 while one node is cut off

- State: fixed
- Kind: stalls
- Found by: an independent test of the shipped deployments
- Test: `ContainerTest.nginxPassesOverANodeThatIsCutOff`

One node of three was cut off from its peers, but not from nginx. Of twelve calls of distress, four to six got 503, and so did two or three of six commands. That lasts as long as the cut. A feed tries again, and loses nothing.

nginx asks no `/readyz`, and by default a 503 neither moves a request nor counts against its node. `http_503` in `proxy_next_upstream` mends the commands. The calls also need `non_idempotent`, with which nginx could repeat a post that is not safe to repeat.

So only calls and actions on alerts get `non_idempotent`. Observations are safe to resend, but not for nginx: after a first attempt in doubt, a 429 from the next node would tell the sender that nothing was saved. Their senders resend after a 503 anyway.
`http_503` alone would have done harm. With a shard down every node answers some reads with 503, nginx then counts all as failed, and answers calls with 502 for 5 s. The nodes are therefore listed again as backups that never fail (`nginxStillPassesCallsWhenEveryNodeRefusesSomeRead`).

The first fix allowed any request three tries, so that a 503 from all nodes keeps its reason. An independent test of the fix then lost three nodes of seven, and 1 to 4% of calls got 502. Calls now try every node (`nginxTriesEveryNodeForACall`), and the manual has the operator set the other limit to the number of nodes.
