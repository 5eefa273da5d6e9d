# A tab stays signed in after a sign-out if its node was dead, or if it was closed or came from a token's link

- State: fixed
- Kind: access
- Found by: a trial of the console as officers use it
- Test: `people.test.ts`, `SessionsTest.aSignOutEndsThePersonsSessionsInThatBrowserAtEveryHostAndNoOthers`

The tab that signed out [visited each other node's page](other-nodes-tab-stays-signed-in.md) to leave word there. A dead node could not be visited, and the next sign-in dropped the visit.
A closed tab never read the word. A visit also reloaded the page, which then lost the provider's button if its own node was dead.

Now the cluster ends the sessions, and the visits are gone. A sign-in carries a random mark in a cookie, which all nodes on one host share. A sign-out ends the person's sessions that have the same mark.
Between two hosts a browser shares nothing, so there the client's address and user agent stand in for it. That can also sign the person out of a like machine behind the same address, which is the safe error.
A session that 0.13.0 opened has no mark, and is taken to be in every browser of its person, for the same reason.

Open tabs on one host also leave at once, by a second cookie. That covers tokens too, which the cluster cannot end. A token's tab at another host stays open.
