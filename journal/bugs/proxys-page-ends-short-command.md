# A proxy's passing answer ended a short command, or was read as a node's

- State: fixed
- Kind: feeds
- Found by: a trial of the commands through a proxy
- Test: `ProxyTest.aCommandWaitsItOutBeforeItsOneRequest`

`status`, `token` and the replay of a file ended if their first request met a proxy's passing 404. A maintenance page with status 200 gave a stack trace, or an empty list of tokens.

These commands now begin by asking for `/v1/whoami` [until a node answers](../replies-of-proxies.md), for 15 s at most. An address at which nothing listens still ends them at once.
