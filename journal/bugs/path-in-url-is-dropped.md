# The path of a cluster's address was dropped, so the token went to another application

- State: fixed
- Kind: access
- Found by: a trial from outside
- Test: `ProxyTest.aPathIsKeptThoughTheNodeNamesItselfWithout`

Each request's path replaced that of the address. It is now put after it. A sender also learns the nodes' own addresses, which have no path.
One with the host and port of an address that the user gave is taken as that address.
