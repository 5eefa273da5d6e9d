# An officer whose deeds had filled their room in the audit log could not acknowledge an alarm or sign in

- State: fixed
- Kind: access
- Found by: a reading of the audit log
- Test: `AuditLogTest.whoeverHasFilledTheirRoomCanStillSignInAndAnswerAnAlarm`

With no working archive, a name's deeds are refused once a week of them fills its room, and a runaway script can share an officer's name. No release had this.

Signing in, acknowledging and closing now have as much room again, which nothing else can take. With no limit at all, one token could fill every disk.
A sign-out was never refused, since it is no deed.
