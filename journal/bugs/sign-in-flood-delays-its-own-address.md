# A client with no token and over a thousand connections can keep those who share its address from signing in

- State: open
- Kind: access
- Found by: a developer
- Test: `SignInRoomTest.soTheyDoInTimeHoweverManyConnectionsItHas`

Behind a proxy, a wrong code and a right one look the same until the provider has been asked, and so do two TLS handshakes until they are made. Whatever a node spends on them, a stranger can ask for more.
Only the proxy knows who is who, so limit each client's connections there.
