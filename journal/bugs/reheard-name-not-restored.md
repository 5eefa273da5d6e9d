# After a cluster had lost a ship's new name, a restore brought that back even if the old one had been posted again since

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `NameWriterTest.aNameThatIsPostedAgainAfterALossOutranksTheLostOneInABackup`, `LostNamesTest.butNotOverTheOldOneIfThatWasPostedAgain`

It came with [the fix that keeps a backup's newer name](backup-drops-newer-name.md). A name that was posted unchanged was written only once a day, so the table
could not show that it had been heard after the loss.

A node now writes each name's first repeat after it has started, or has seen a new leader of the controller. Every loss of records comes with one of those.
A stored name has the millisecond of that, apart from the minute of its hold. So another token's repeat counts too, and renews no hold.

Two smaller plans were ruled out. Writing repeats only after a vouch misses a cluster that boots from old disks, which needs none. And with only the minute,
a loss and a repeat in the minute of the renaming would still go wrong.

**The cost.** Each name is written once more after such an event, as it is next posted. A stored part takes 4 more bytes. The backup's format is now 3, which
0.9.0 refuses, since it would drop these names. A repeat in the moment before a running node hears of the new leader is not written until the next.

The case that showed it fails on real processes of 0.9.0, and passes now.
