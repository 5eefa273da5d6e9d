# Changed tests

Each of these tests was changed by whoever also changed the product. This is an independent reading of the commit and of the test as it stood before 0.13.0.

## Less strict, and now restored or replaced

| test | commit | what was lost | now |
| --- | --- | --- | --- |
| `CallsTest.aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm` | 976def3a | Ships with one fix each. | Both cases run, since 1bbf50d2. |
| `SmallNodesFloodTest` | 49b9167e | Sockets, readers and cold code. It had passed either way. | It is back, on a core that is starved on purpose, as the test of [an open bug](bugs/flood-beyond-what-nodes-receive.md). It asks for answers and distress. The screen and the p99 stay with the model. |
| `FullCoreFloodTest` | 69523c47 | 99% of each radar's ships in the hardest case. Its window grew with the product's. | The old bound is the test of [an open bug](bugs/f8-ships-leave-screen-in-flood.md), over eight seeds, of which three failed. |
| `ShortOfTimeTest` | ca059b56, 550f62c4 | That one resend with no deadline saves all in 3 s. | Even an idle worker saves only 18,888 of the old 20,000. The case is back with 10,000, which it can. In a flood that is [an open bug](bugs/report-in-doubt-without-deadline.md). |
| `NarrowLinkTest.norDoesOneThatWakesFromAPause` | e0e73813, 85e0e146 | Sensors that wait out the whole pause. Their p99 is 4.6 s, but 4.2 s on wide links too: it is their own wait. | A second case has them. It allows the 3 s from when the node wakes. |
| The audit's `names` judge | 7cb8dc6f | It excused a forgotten name. | It reports that again. |
| `BackupTest` | 9ca6d817 | It could repeat its backup for ever. | Three at most. |
| `RefillTest` | e8ebbf3c | It excused every merge into an unused id. The old count took right ones for false. | The id's first report must come, and from the same ship. |
| `BoundedWorkTest.tracksThatAllEndAtOnceAreSpreadOverSteps` | dbd72382, c6b906de | The 18 steps are the usual 75 s, and right. But a radar's reach left 10,201 of its 50,000 tracks, so its bound of 20,000 could not fail. | It counts 50,000 first, runs with and without a takeover, and lets none on the screen. |
| `WatchTest.aCallWithNoPositionGoesStaleAndStaysUntilAPersonClosesIt` | 1425b615 | 39 of its 40 days. | Restored. |
| `ReturningDiskTest.aLogThatIsMadeAgainAfterAVouchOverwritesNothingOfTheFirst` | 3d87043b | The disk with no checkpoint. | Both cases run. |
| `LocalReplicasTest` | 3d87043b | Its fake decides what is new, and no test asked the real code about an older log. | `MoveTest.onlyALogThatACurrentTopologyLackedIsKnownToBeNew` does. |
| `RollingUpgradeTest` | e15fcd8e | 0.11.0, from which the manual still allows that upgrade. | Restored. |
| `StateKeeperTest.aSignOutThatARewoundControllerLacksIsGivenToItAgain` | 254f6d3d | A sign-out with no mark. | That is the test of [an open bug](bugs/unmarked-sign-out-undone-by-vouch.md). |

## Left as they are

| test | commit | why |
| --- | --- | --- |
| `CallOrderTest` | 723f3e08 | It asks less, and rightly. In every field, the old input is also the cancelled call passed on late. It must raise an active warning, and a call that can be told apart an alert. |
| `LargeTakeoverTest.aFullWorkerIsRestoredInTime` | 3adf38c0 | The old one passed either way. This one must pass: 1 s for the takeover with its first step, and for each later one. It does not see collections. |
| The audit's `names` judge | 56c112c9 | It allows a first name early, only in playback, as the interface says. Planted breaches hold it to that. |
| The audit's `alerts` judge | 6051548d | It had called true alerts false. It is coarse for the storm's sensors, checking only the first 5 s of a silence, since stored reports do not say when they came. Its own sensors are judged as before. |
| `OfflineRun` | d02f307d | The old sample held the picture from before an outage against the truth after it. `noNameIsShownOnAnotherShipAfterAnOutage` does depend on the change: without it, 0.04% are wrong. Figures from before it do not compare. |
| `WrongClocks` | 1d6d8415 | A record cannot be dated again after its append. For every other record the append is the stricter time. |
| `console.test.ts`, and the browsers' number | c4959de7 | No assertion changed. The sleep outlasts a guard that `storm.test.ts` tests. |
| The simulation's heap | 155b5c11 | It holds 200 nodes, and was no bound on one. |
| `ReturningDiskTest`'s two cases with no stop | 3d87043b | They still ask for the kept files and the right entries, and now fail on any stop. |
| `LogFixture` | 3d87043b | It founds a log as a new cluster does. With a drawn era, 105 of storage's 113 tests passed. The other eight write a small term into a message or a file. |
| `SenderTest.waitsForANodeThatIsSlowButReady` | d669f0ce | It only orders its own clock's first move after the sender's reading. |

## Slow uploads

`FloodedGatewayTest.manySlowUploadsAtOnceAreAllSaved` had failed once. Each of these runs was a new process.

| runs to a core | failed |
| --- | --- |
| 2 to 3, beside builds | 0 of 180 |
| 8 | 5 of 48 |
| 10 | 15 of 40 |
| 10, after one request to another server | 0 of 80 |

In each of the 15, the first body to be shed had waited 5 to 6 s with room in its window, while the event loops ran their code for the first time. Refusing so late a body is right.
A node rehearses before it serves, and the test's server did not. The test now does. Its load and its assertion are unchanged.

## Second readings

Other independent readers went through the tests that the fixes of the rules, the tracker and this page changed.

| test | verdict |
| --- | --- |
| `FloodedGatewayTest`, `ShortOfTimeTest`, `NarrowLinkTest` | No assertion is weaker. The first has lost its cold start, and the others' new cases are easier than the originals. |
| `SmallNodesFloodTest` | Less strict than the original, since it no longer asks that no promise be broken. |
| `TransponderTest`'s boat with no echo astern of a nameless ship | Less strict: it now asks that the real boat be unconfirmed, not live. |
| `EvidenceTest`'s drifting boat | Reversed: it now asks for [the false alarm](bugs/drifting-boat-called-dragging.md). Its stray double lasts 24 s, not 10. |
| `DistressSignalsTest`'s slow clock | Less strict: it [no longer asks for an active alert](bugs/slow-call-after-lone-cancellation-is-inactive.md). |
| The audit's planted faults | One with too many alerts was lost, and has been replaced. |
| `ArchiveTest`'s held track | Its retention rose from one hour to three. The product takes none under a day. |

## With the fixes of names and feeds

- `NameWriterTest`'s expected failure for stale names had no way for one node to reach another. `ContactTest` now has that case, with real heartbeats.
- `NmeaRelayTest`'s other cases pass over the sentence that says that the picture is whole, which is now repeated.
- `IncidentBundleTest`'s kept note has the id that the product gives it, and not `n`.
- `Lookout`'s circles of different radii have different prints, as real shapes do.

`NamedShipsLiveOnceTest.aBoatAndAYachtWithNoEchoThatSailsAbeamAreBothLive` now has a second radar or other named ships. Its first set-up is kept, as the test of [an open bug](bugs/lone-dark-boat-abeam-stays-unconfirmed.md).
- `AlertDeskTest`'s cancellation beside a silent shard now gets 503 first, and `CountingKeeper` [knows an arrival by its key](bugs/row-deleted-as-cells-move-on-narrow-links.md). An independent reader found no check weaker in either.

## With the fixes of what is kept, and of sessions

- `AuditLogTest`, `OldAlertsTest` and `WebhookSenderTest` expected a loss with no archive. They now fill the overflow to get their gap, and the case in which a shard kept an alert for a webhook is gone with that rule.
- `HandshakesTest` wanted one of a thousand handshakes in a row refused. It now wants a flood paced, its excess refused, and another address let in.
- `ControllerTest`'s large state had to leap. Now its two histories must not mix.
- `StateKeeperTest`'s unmarked sign-out has real leaps and sessions' rows, and `BackupRunTest`'s late edit goes through the state. Both check more.
- `SessionsTest` does not count a probe as a question about a session.
- `ErasTest` and `FirstEraTest` compare in the new units, with the same bounds.
- `SignInRoomTest`'s stranger waits where it was refused.

The tracker's `Desk.close` now tells only the area's owner, as a node does. The open bug of `OutageTest.norAfterAShortOutage` has a new test, since that one passes.

`SkiesTest`'s open bug no longer plays sky 1300009, and goes on to mixed skies. Sky 913008 passed for a while, and is expected to fail again. `BrokenWorldsTest`'s split hull has world 2101316 in place of 1903, which passes.

## With the fixes of overload

- `RouterTest.soHasWhatWaitedLongForOneThatWasCatchingUp` now has the worker answer other requests during the wait. Its first set-up cannot be told from a pause, and now asks that the report be kept.
- `ShortOfTimeTest.withNoDeadlineItIsAllSavedInTheFloodBySendingItAgain` counted what was answered "saved" in its last 1.5 s, in which the second attempt's answer now falls too. It asks that all three are answered by then, and that the last refuses nothing.
- The checker now calls a report that is published after over 100 s late, where it called it [lost](bugs/saved-never-published-in-overload.md). One that is never published is still lost.
- `SpareTimeTest.aReadIsBegunSoonOrRefused` queued bare tasks, which cannot be told of a refusal. It now asks as a read does, and no longer depends on the machine's speed.

## Further readings

Independent readers found these less strict: the stale name's test checks the wait, and not the name; the late zone's no longer has a worker with no rules; `people.test.ts` has lost a limit of 3 s; `WebhookSenderTest` dropped a case with its rule;
`HandshakesTest` and `SignInRoomTest` accept a wait for a refusal; and `ControllerTest` asks for unmixed histories, and not for a leap. `OrderJsonTest`'s change is not.

## Three that failed for reasons of their own

- `ReleasedDataTest` compared the list of sectors with what 0.11.0 and 0.12.0 had listed. That list now has each sector's `etag`, which the test leaves out. Nothing had been lost; the tracker was suspected at first, wrongly.
- `BadDiskTest.aDamagedStoreWithTheNewestCheckpointHoldsUpNobodyAfterAPowerCut` waited for damage that never showed. If a checkpoint came before its own scan, the sound blocks stayed in the process's cache through the "power cut".
  With a checkpoint after each write it failed 8 runs of 8. It no longer scans that node first, and then passed 8 of 8. A compaction was the first guess.
- `LargeTakeoverTest.aFullWorkerIsRestoredInTime` failed now and then at just over its 1 s. In a new process, the steps in which bulk reading begins took 0.7 to 1.03 s; the same steps in a second and third run took under 0.3 s.
  The limit is unchanged, and each step now counts at the quickest of three runs. So it no longer sees what cold code and untouched memory cost.

## A last reading

This reader wrote none of these changes.

| test | commit | verdict |
| --- | --- | --- |
| `SkiesTest`'s open bug | a1e8defd, dd92a0de | Less strict. Sky 1300009 was dropped as mended, but still has a double, and sky 913008's failure kept the mixed skies from being played. Each of the three is now expected to fail by itself. |
| `AlertDeskTest`'s namesake on a silent shard | 933bcf30 | It had lost the casualty's own cancellation. That is back, though once the shard answers, since it now rightly waits. |
| `SessionsTest`'s silent provider | e7ce9a40 | Less strict: any number of probes passed. It now allows one. |
| `LargeTakeoverTest.aFullWorkerIsRestoredInTime` | 3093cbea | Less strict about cold code, which is what a real takeover runs. The first run's steps now have a bound of their own, of 3 s. |
| `RouterTest`'s wait for a worker that catches up | 9c06153b | Narrower, and rightly. The old case had never passed, and to the router it is a pause. Both set-ups are asserted. |
| `NamedShipsLiveOnceTest`'s dark boat | c69d5411 | No less strict. The first set-up still runs, as an open bug's test. |
| `BrokenWorldsTest`'s split hull | 52ff6ea8 | Stricter: world 1903 must now pass. |
| `FullCoreFloodTest` | 51db34e3 | The 0.99 is unchanged, and the eight seeds include the old one. |
| `OutletTest`'s `20 << 20` | a41d3cae | Stricter: the connection must be reset before so many bytes. |
| `AlertDeskTest`'s renamed caller | 03d9abe0 | Its rule is reversed, toward keeping the alarm. It checks the new answer and still needs the alarm to end, so it is no less strict. |
| `AlarmLifeTest`'s call with a wrong place | 03d9abe0 | Reversed at 9 km: a lone ship can no longer cancel her own misplaced call, and an officer must close it. That is the fix's cost. Both outcomes are asserted exactly. |
| `ReleasedDataTest` | 3093cbea | No less strict. No release wrote the field that it leaves out. |
| `BadDiskTest`'s damaged store | 3093cbea | No less strict. It still waits for all entries first, and scans all three nodes at the end. |

`console.test.ts` now lifts its blocks on requests after each test, and shows its overload after an empty view. No assertion changed.
`orders.test.ts` saves its unusual exceptions in quotes, as the interface now asks, and expects the same ones back.


## With the last fixes of saved data

- `IncidentBundleTest.soIsOneFromTheWeekBefore` now writes and removes its note through the endpoints, where it had only a deed. `NameWriterTest.norAfterEveryNodeHasRestarted` now restarts on a node's disk, where it had none. Both ask the same as before.
- `BackupRunTest.alertsThatTheClusterNoLongerHasStayInTheirLastVersion` has a real alert in place of the text `a1`, since a run now reads it.

## With the last fixes of distress

Three tests asked for an alarm to end where it now stays.

- `AlertDeskTest.aCallFindsATrackByWhatItSendsThoughASupervisorHasRenamedOrRemovedIt` had the supervisor's identity cancel the ship's own call. That is now [`ambiguous`](bugs/wrong-identify-loses-call-for-good.md), and her own ends it.
- `AlarmLifeTest.aShipCancelsACallThatWasRepeatedWithAWrongPlace` had her end a call 9 km off. That one [now stays](bugs/namesake-within-12-km-ends-reported-distress.md), and one 3 km off ends.
- `LastingCorrectionsTest.anIdentifiedShipCallsAndCancelsUnderEitherIdentity` had a ship call under one of her two identities and cancel under the other. The alarm now stays until she cancels under the one that called.

## A browser's mark

`people.test.ts` clears all cookies so that the provider forgets a person, and relied on an open tab to put the browser's mark back before the next sign-in. Once, a token outlived the sign-out.
On two cores that tab was busy for about 7 s, and in one run of two the next sign-in got a new mark, and so counted as another browser. The test now waits for the mark, and its assertions are unchanged.
A second reader found it as strict. The manual now says that clearing cookies can leave a session out.

## A reader beside a client that stops

On two cores, `PictureEndpointsTest.whenTooMuchIsUnreadTheClientThatStoppedIsCutAndAReaderCarriesOn` once saw its view end within 0.2 s. On one core that happened in 3 runs of 60.
We first blamed the view's own size. A second reader found the likelier cause: the two clients share a token, which is rightly refused a new view once it holds half of the budget.
The view now opens first, which that reader found as strict, and 60 runs of 60 passed.

## Tests that had been loosened before 0.15.0

This reader wrote none of the changes below, and no code of the product.

| test | verdict |
| --- | --- |
| `request.ms_alone` | Restored to 8 ms, from 10. Sixteen runs on two or three busy cores gave 4.6 to 7.5. |
| `RefusingTest`'s `71e0` | Restored, with `70e0` beside it. |
| `TestServer`, which asked for no areas | Less strict: no test had the gateway pass that question on. `BusyGatewayTest` now asks both ways, and fails with a gateway that never does. |
| `SpareTimeTest`'s fake queue | A case with the real pool, behind 3,000 tasks, is back. It fails if a refused read is still done. No test asks that each caller uses `beginWithin`. |
| `IncidentBundleTest`'s note from the week before | Narrower, and rightly. The old case had never passed, and fed the audit log, which is not where such a note is kept. The new one goes through the endpoints. A note that an earlier release removed is in neither. |
| `StarvedStepTest` | As strict as before d74d7839: 8d69b5b6 put both bounds back, and it has a third. A worker that ignores its budget ends 361 tracks in a step, where 40 are allowed. |
| The checker's outages within a double | As strict, by reading. Its test plants 5 s before an outage and 6 s after, and 11 s on either side alone, and each is a breach. |
| The checker's own stalls within a wait | As strict, by reading. Only a missed pulse of its own process counts, and its test catches a late report beside a stall. |
| The yardstick's repeats | As strict, by reading. Only a report that had been refused is timed from its repeat. One whose attempt had no answer still counts from that attempt. |
| The audit's drill | Restored. `lesser_kind` sends a lesser emergency after a graver one. The judge now knows that this sounds again, and objects if it does not. It has a planted breach, and passed on three real nodes. |
| `SmallWorldsTest` | Tightened from 19 broken worlds to 16, and from two that differ when moved to one. It has 14 and none, so [it still allows some](bugs/g7-small-worlds-bounds.md). |
| `FaultSuiteTest`'s lateness | Still less strict. Its expected failure only states that two breaches are excused, which keeps [the bug](bugs/ci-cannot-see-lateness.md) listed, and catches no slower takeover. |
| `FaultSuiteTest`'s power cut | Restored: `REBOOT_ALL` must now pass on all cores, besides the expected failure on slow ones. |
| `SlowCore` | No assertion is weaker, and its rivals grow with the machine's speed. But it holds only one thread to the stated speed. A process with several gets more of a faster core, so its two expected failures are likelier, not certain, on any machine. |

Two that had failed now and then:

- `keepsEveryPromiseWhenStandbysGoBySummaries` has no chance in it, but 15 of 60 seeds fail, and it plays two. The cause is [traced, and open](bugs/queue-after-a-fault-is-called-overload.md). The test is unchanged.
- `FullClusterTest`'s one refusal did not come back in five runs on three busy cores. It does come back with [a late trimming](bugs/former-shapes-fill-room-of-zones.md) if the fix is taken out, and the fix mends that.

## Tests that changed with 0.15.0

The same reader went through each changed or removed assertion since 0.14.0.

| test | verdict |
| --- | --- |
| The checker's `Sample.isOnlyMisplaced` | As strict. A ship with two tracks was planted in 1,296 layouts, among misplaced neighbours, and each is a double. `SampleTest` now has them, and fails if the rule lets a ship have two. It excuses only a chain in which every ship feeds one track. |
| `AlarmLifeTest`'s split hull of 40 m | **Less strict.** It had passed, and its replacement allows a second alarm. The old case is back, as the test of [an open bug](bugs/short-split-hull-sounds-twice.md). |
| `AlarmLifeTest`'s close lifeboat | It had never passed. Its replacement wants an alarm within 60 m of the wreck, for 150, but allows a second. |
| `CalmLogTest` | As strict, of a dearer design: the counts of messages are exact, and a frozen neighbour now may delay nothing. |
| `PlantedBug` | Three mutants went with their code. The shortcut itself is now a mutant, which a new invariant catches. |
| `TokenSimulation`, `ContactTest`, `SteadyReportsTest`'s exchanged places | Stricter. An excuse and two marks of expected failure are gone. |
| `LaneTest` | Reversed where it had pinned the bug. Both halves are exact. |
| `DistressSignalsTest`, `WatchTest`, `AlertLogTest` | As strict. Each expects the new note of a position, and the last still counts all 200 of the officers'. |
| `NamesakesNotesTest` | Reversed for a boat whose history has expired with the identity standing, and has six cases for three. |
| `BackupTest`, `ReadTest`, `VouchTest`, `incident.test.ts` | Stricter. Each keeps its old assertion, and adds one. |
| `SenderTest`, `PictureEndpointsTest`, `FeedTest`, `OutletTest`, `EditionsTest`, `exercise.test.ts` | Only the set-up changed. |
| `areas.test.ts` | As strict. Its ship is 15 s old, for 27, so it waits longer for the same words. |
| `people.test.ts` | As strict. It waits for a 200 that it had asked for once, and a token that is revoked never gives one again. |
| `FormerlyTest`'s ships under way | **Reversed.** Ships that are 180 m apart had to keep their ids through an outage, and now must get new ones. That is the price of passing fewer ids, and adds to [an open bug](bugs/steady-ships-lose-ids-in-an-outage.md). At 400 m they must still keep them. |
| `casualties.test.ts`, which is new | A little less strict than at first. It takes either wording of distress, and the alert's row for its button. After the close it forbids both wordings. |
| `BoatsInMasksTest`'s turbine, which is new | Its expected failure is gone, and rightly: the 200 seeds now pass. The suite plays ten of them. |
| `OfficersCallsTest`, `LatePositionsTest`'s beacon from the future | Both are new, and one answer in each was reversed with its rule. Each is still asserted exactly. |
| The others | Only signatures, or more rows. |

## With the new gateway

Each eased case of `SenderQueuesTest` was also run in its old form against the new code. Those figures are of the test's model.

| test | verdict | what is worse for a user |
| --- | --- | --- |
| `SenderQueuesTest.oneRefusedBodyAmongSlowlySavedOnes…` (answers in 2.2 s, now 1.3 s) | **Looser.** The old form has 38 of 61 bodies refused, where it wanted none. | While answers take 2 to 3 s, a steady sender gets 429 for all beyond the window's fixed part, though workers would save it. An open bug, now filed as `slow-answers-close-the-window`, with the old case as its test. |
| `…aSendersUsualLoadIsReadAgain…` (recovery in 2 s, now 4.5 s, with answers in 1.5 s) | **Looser.** The old form has 5 of 40 refused. | Refusals go on for up to 2.5 s longer after a flood. The same file. |
| `…aSenderWithinTheFixedWindowIsHeldBack…` (at least 10 read, now 6) | **Looser.** | Fewer bodies are tried while slow workers refuse nearly all. No bug. |
| `…ofAFloodLittleMore…` (700 ms, now 1,000) | **Looser.** | A flood's first refusals take 0.9 s, not 0.6. Within the manual's second, so no bug. |
| `…aLoopThatCannotReadAFlood…` (now on crowded cores) | **Looser.** With cores to spare, waits are 924 ms, over its 650. | The same 0.3 s. That case is now tested again, with a limit of 1 s. No bug. |
| `…aShardWithNoWorker…` | As strict together with the new `RouterTest.aBatchIsStranded…`. The old form has 2,796 of 3,000 refused, so all rests on the router's signal. | A shard that answers slowly is not "out": see the first row. On crowded cores a dead shard may cost others' reports for 2 s, which a new test allows. |
| `…aBurstIsAbsorbedAsFarAsASecondAllows…` | Stricter on the wait, and the same burst is read. | A burst that needs 0.9 to 2.5 s of room now gets 429. Documented. |
| `…oneFlushIsAskedToWait…` (added the same day; 5 s, then 6) | **Looser.** The limit followed a change of the code. | `Retry-After` grows twice as fast in a shortage, so more of a flush's older reports can expire while their sender waits. On real processes, one run of a flush of 2,250,000 reports still saved all, with waits of up to 5 s. No bug. |
| `…slowUploads…`, `…aBodyIsNotShedBecause…`, `…untilTheWorkersAnswer…` | As strict; the last is no longer a known bug. | |
| `…aSenderThatGivesUp…`, `FloodedGatewayTest.whatMayHaveUsedUpItsTime…` | Rightly removed with their rule (O15). | |
| `RouterTest.makesNoMoreAttemptsForASenderThatHasGone` | Rightly removed; the opposite rule has a test. | |
| `FloodedGatewayTest.liveReportsAreReadBesideABacklog…` | As strict for live reports; the rest follows the new rule (O14). | |
| `BusyGatewayTest`: four tests of repeats now send a header | **Looser, with a promise that was narrowed** (I4). | Short of CPU, a plain repeat of over 2 KiB gets 429, not "saved". With cores to spare it can too, after 0.95 s. No wrong answer, and it is in the manual and changelog. |
| `BusyGatewayTest.anyRepeatIsConfirmed…` (new) | It resends until there is no 429, so it shows only "at some attempt". | |
| `IngestTest`: two tests of memory | As strict. They reach the memory's bound by a shard that is out. | |
| `LoadRig` | As strict: no limit changed, and it follows the real gateway. Its crowding is exact and at once, which the real one's is not. | |
| `HastySensor`, `TestServer`, `SimulatedReplica`, `SimulatedShard`, `World` | As strict: only new arguments. | |
| `UpdateReaderTest.aReaderMovesToANode…` (4 s, now 30) | Looser in time than the known bug's test, which never passed. No time is promised. | |
| `BrowserPolicyTest.soIsOneThatWasOpenedUnderItsFullName` | Rightly replaced: it wanted an unsafe rule. No test now sends a request from an announced name and expects it to be allowed. | |
| `FormerlyTest.soItDoesAfterASecondOutage`, `CasualtyRecordsTest.soDoThose…`, `FeedTest.whatAFeedOnASlowClock…`, `ReadinessTest`, `ContainerTest` | Known bugs' tests, restated for their fixes. As strict or stricter. | |
| `SenderTest`, `ProxyTest`, other `UpdateReaderTest` cases, the feeds' `FakeNode` | As strict. Their clocks stand still where time is not the subject, and a resend is no second report. | |
| `SharedAlertsTest`, `ZonesTest`, `storm.test.ts` | As strict on calls and zones. They leave out a quiet sensor's alert, which is right on a slow machine, so they would not notice a false one. | |
| `FullDiskTest`, `LogFixture`, `PlacementTest`, `GossipTest`, `NmeaRelayTest`, `HeapSizeTest` | As strict. | |
| `SteadilyLateShipTest`, `SourceHealthTest`, `RehearsalTest`, `ClientPortTlsTest`, `typed-identities`, and tests that only lost their mark of a known bug | Stricter. | |
| The yardstick | Stricter: it counts the first seconds, and fails on promise 3. Its clients now go home, so older figures do not compare. | |

**Chance.** The new tests of the gateway, client and feed ran side by side on three cores for 90 s (940 cases, 2 to 18 rounds of each), and those of nginx, gossip, the rehearsal and ended doubles for 60 s. None failed. The browser's were only read.

**Slow answers on real processes.** One node got 60,000 reports a second while each sync was delayed by 350 and then 450 ms, 12 s each, in one run of each build. It saved 458,000 and answered within 3.2 s. 0.14.0 saved 528,000, and took up to 4.1 s. So the real cost was far below the model's. With 250 ms they were alike.
