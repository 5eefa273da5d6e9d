# `export` and other requests hang for good if their node freezes in the middle of a reply

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `NodesTest.aReplyThatFreezesHalfWayIsAskedOfTheNextNode`

The JDK's timeout ends with the headers, and nothing bounded the body, not even that of an error. Every blocking exchange now goes through
`Nodes.exchange`, which reads the body as an `ImpatientStream` and marks the node when it fails. The sender's probes and its request for routes have a
bound on the whole reply.
