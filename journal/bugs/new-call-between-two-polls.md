# A new call stays acknowledged if it follows a cancellation within a few seconds

- State: fixed
- Kind: distress
- Found by: reading the fix of [a related bug](new-call-stays-acknowledged.md)
- Test: `distress.test.ts`, "a call that follows a cancellation at once is raised"; `CallOrderTest.aCallIsANewEpisodeOnlyAfterACancellation`; `CallsTest.aListedCallIsANewEpisodeAfterACancellationButNotWhenItIsRepeated`

The console polls every 2 s. If a ship cancelled and called again between two replies, the page saw no end, and the row did not ask to be acknowledged again.

A row has no room for the time at which an alarm began, but it had nine spare bits. They now count the track's alarms, and `/v1/emergencies` gives that as `episode`. For a call without a position it is the time of the
last cancellation. The console raises an alarm whose episode has changed. The first test runs Chromium against a real node.

If the new call arrives before the cancellation, the alarm never ends, and the call counts as a repeat. Two nodes whose replies differ in age can raise the new alarm twice.
