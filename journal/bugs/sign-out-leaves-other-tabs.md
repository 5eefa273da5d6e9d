# A sign-out can leave a tab at another host name signed in

- State: open
- Kind: access
- Found by: a review of the records
- Test: none, since the cluster cannot tell that tab from another machine, which `SessionsTest.aSignOutEndsThePersonsSessionsInThatBrowserAtEveryHostAndNoOthers` asks it to spare

This is what is left of [the dead node's tab](tab-of-dead-node-stays-signed-in.md). Between two host names a browser shares no cookie, so the cluster goes by its address and make. A tab that signed in from another address stays signed in.
So does a tab at another host name that uses a pasted token. The next person at that desk can act as the last.

Not tried: offering to end all of a person's sessions.
