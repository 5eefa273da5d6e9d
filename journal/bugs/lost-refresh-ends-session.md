# A person is signed out if the answer to a refresh is lost, and refresh tokens rotate

- State: open
- Kind: access
- Found by: a review of the fix for slow providers
- Test: `SessionsTest.aSessionOutlivesAnAnswerThatIsLost`

The answer holds the only token that still works. It is lost if the connection breaks or a proxy gives up after the provider has acted, if
it takes over 60 s (10 s while the node stops), or if the asking node is killed, or paused or cut off for over 75 s. The provider refuses
the old token just as it refuses a disabled person, so the session ends.

A fault costs the sessions that a node was asking about, at most 16, and then one every few seconds for each node while answers go on being
lost. It does not happen with a provider that does not rotate.

Left to try: after an unknown outcome, have the console ask its person to sign in again before the session ends.
