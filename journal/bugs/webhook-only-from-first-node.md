# If only the first node cannot reach a webhook, nothing reaches it

- State: fixed
- Kind: distress
- Found by: an independent test of the operator's tools
- Test: `WebhookSenderTest.theNextNodeSendsWhileTheFirstCannot`

The lowest node that was up kept the turn however long it failed. A node whose post fails, or that lacks a shard for 30 s, now says so in
the registry, and the next sends too until a lower one succeeds. A failing node takes over the others' saved progress. With a name that node
1 could not resolve, a call arrived after 2 s.

Helping whenever the saved progress is overdue would take over 30 s, and one rejected alert would have every node send for good.

Cost: a receiver that has been down may get some alerts from several nodes.
