# With capitals in the hosts' names, or IPv6 addresses, the console never left a dead node

- State: fixed
- Kind: console
- Found by: an independent test of the console over HTTPS
- Test: `BrowserPolicyTest.aNodeIsKnownHoweverItsHostIsSpelt`

With two healthy nodes serving, the page stayed frozen and missed a MAYDAY. A browser sends its `Origin` in small letters, which the other nodes compared with `https://NORTH:8401`. And a content security policy has no way to name an IPv6 address, so Chromium ignored those nodes.

Nodes' addresses are now put into a browser's form before they are compared. For an IPv6 address the policy allows any host at that node's port, which is the narrowest that it can say.
