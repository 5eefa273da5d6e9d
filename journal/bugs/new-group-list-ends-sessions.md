# Giving a role to another group signs out those who are in both

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.aNewListOfGroupsIsHeldAgainstTheProvidersWordOrElseTheLastKnown`

A session keeps only the groups that had a role, and these were judged by the new setting before the provider was asked. Now its fresh word
is judged. The kept groups count only once a check is 30 s overdue, so that an admin can still take a role away in an outage.
