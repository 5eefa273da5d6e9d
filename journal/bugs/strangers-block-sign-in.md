# A client without a token keeps people from signing in

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SignInRoomTest.greedyAddressesLeaveRoomForOthers`

All comers shared a node's 64 places, and each wrong code held one for a whole request to the provider. Now an address gets another place
only while four times as many are free as it holds. So one address has at most 13 sign-ins under way at a node, and desks behind one proxy
share those.
