# A late position that was sent again at once was stored again, under another `seq`

- State: fixed
- Kind: data
- Found by: an independent test of disks and clocks
- Test: `UntrackedReportsTest.theyAreStoredAndShownButMakeAndMoveNoTrack`

Each attempt got a random `seq`, since its time of arrival makes it another report. The `seq` is now a hash of the sender's `seq` and the content, so the worker's saved ids know a repeat.
The sender's own `seq` would not do: senders have been free to give every late position the same one.

Ids are remembered for a minute, so [a later resend](late-position-resent-after-a-minute.md) was a bug of its own.
