# If the first node alone cannot reach the provider, disabled people stay signed in

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.anotherNodeTakesUpWhatTheFirstCouldNotAsk`

Only the lowest node that was up reviewed sessions, and it kept that turn though its requests failed.

Now every node reviews, each 2 s later than the one before, up to 10 s. It claims a session's row before it asks, so that no refresh token
is sent twice. A node that gets no answer gives the claim back, and rests for 5 s. This begins at level 3, since 0.12.0 makes no claims.

A check costs two changes of the row instead of one, or three if tokens rotate. If a node dies or hangs while it asks, up to 16 sessions
wait up to 75 s for their next check.
