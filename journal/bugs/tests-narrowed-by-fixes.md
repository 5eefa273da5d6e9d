# Some tests of distress, logs and the archive became less strict as their bugs were fixed

- State: open
- Kind: tests
- Found by: independent readings of the changed tests
- Test: none yet

- `WatchTest`'s shuffle and `CallOrderTest` ignore any number of warnings with `doubt`. `Coastguard` accepts a refused close of any merged alert.
- `AlertDeskTest`'s wrong position is 11 km off, not 22. `AlarmLifeTest`'s fast clock is another sensor's.
- Two cases of `ReturningDiskTest` no longer ask for a stop. `LogFixture` skips the first draw of an era, and `LocalReplicasTest`'s fake decides what is new.
- `PassagesTest` is handed its detour already split. `AuditLogTest`'s floods go round `AuditLog.add`.
- `RollingUpgradeTest` begins from 0.12.0 in place of 0.11.0.

The changed tests of the controller, rules, backups, feeds and console were read too, and no assertion was found weaker. `ObservationLinesTest` no longer builds its lines with `sensor` or `seq` twice.
An independent reading found it as strict.
