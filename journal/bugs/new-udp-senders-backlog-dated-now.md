# A UDP sender's first backlog was dated now if another on its host had just begun

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.aNewSendersBacklogKeepsItsTimesBesideAnotherOnItsHost`

Some senders use a new port for each datagram, so a host's new ports share one flow until one has sent four. A newcomer took that flow over with no silence behind it, so its backlog was not looked for.

A new port now opens a burst. Once a host has used eight, it is taken to change them, and a port that is kept to gets a fresh flow. That left [three datagrams](first-datagrams-beside-changing-ports.md).
