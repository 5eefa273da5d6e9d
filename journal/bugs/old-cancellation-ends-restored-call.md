# After a restore, a cancellation ends a call that was made after it

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `RestoredAlertsTest.aCancellationEndsNoCallThatWasMadeAfterIt`

The backup lacked the time of the last call. See [restores](../whose-signal.md#restores).
