# Some tests of logs and the archive became less strict as their bugs were fixed

- State: fixed
- Kind: tests
- Found by: independent readings of the changed tests
- Test: `PlaybackTest.aShipThatGoesRoundABoxHasNoLegThroughIt`

Those of distress are strict again. The shuffles of `WatchTest` and `CallOrderTest` allow one warning, and only where a sensor's own last word is a call. `Coastguard` checks that a refused close left the survivor alone.
Two old expectations were unsafe, so their inputs are back with the safe ones: `AlertDeskTest`'s call from 22 km off is cancelled only from there, and `AlarmLifeTest`'s fast sensor [only once it dates that after its call](order-across-a-small-clock-step.md).

The changed tests of the controller, rules, backups, feeds and console were read too, and no assertion was found weaker. `ObservationLinesTest` no longer builds its lines with `sensor` or `seq` twice.
An independent reading found it as strict.

`AuditLogTest`'s floods go through `AuditLog.add` again. `PassagesTest` is handed its detour already split, since history now does that, and
`PlaybackTest.aShipThatGoesRoundABoxHasNoLegThroughIt` tests the splitting.
