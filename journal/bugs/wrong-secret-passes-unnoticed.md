# A wrong client secret passes unnoticed, while disabled people stay signed in

- State: fixed
- Kind: access
- Found by: a review of the journal
- Test: `SessionsTest.aWrongSecretEndsNothingAndIsCounted`

The provider then says nothing about any person, and only one node's log told of it. Ending the sessions would blank every watch just when
nobody can sign in. So they go on, as in an outage, and `SessionsUnchecked` fires within about four minutes. It is computed from the
sessions' rows, so it covers every cause.
