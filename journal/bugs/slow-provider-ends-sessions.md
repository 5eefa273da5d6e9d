# A provider that is slow for a moment signs everyone out, if its refresh tokens rotate

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.aSlowAnswerIsAwaited`

A node gave up after 5 s, though the provider had spent the token. It did the same to every other session, and later took the refusals of
spent tokens for disabled people.

Now it waits 60 s. Silence stops the round, and the node asks about one session at a time until it has an answer. Forgiving `invalid_grant`
would have kept disabled people in. [An answer that is lost](lost-refresh-ends-session.md) is an open bug.
