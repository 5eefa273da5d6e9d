# Behind a proxy, one client with no token kept people from signing in

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `SignInRoomTest.whoeverSharesAStrangersAddressGetsATurn`

[Places went by address](strangers-block-sign-in.md), and whoever found none got 429. A stranger that asked again at once always won them. Sign-ins now wait in line for as long as their connections last. [A limit remains](sign-in-flood-delays-its-own-address.md).
