# After all disks of a log go back in time, a node that had joined it meanwhile throws out what has been saved since

- State: fixed
- Kind: data
- Found by: an independent test of the core
- Test: `CalmLogTest.aNewcomerOfAStretchThatAllOtherDisksHaveLostDoesNotOutrankThem`

**How it showed.** Three nodes booted from snapshots that were older than a fourth node. They needed no vouch, and saved 704 reports. When the fourth was started, the three stopped, abandoned their logs and copied its old ones. 363 reports were left.

**The cause.** A log whose members are all heard went on in its era. The fourth node's last terms were higher, and a replica voted for any longer log, whoever it took the members to be. It must, since it may have missed a change of members.

**The fix.** Unproven disks open only when all their voters are heard, so a node that returns later is never one of those. And the controller lists a node in a placement before it joins the log, in a state that
[outranks the lost one](controller-rewound-within-its-era.md). So a replica whose gate is open ignores a node that is neither its voter nor in the log's placement. It goes by the newest placement at hand, confirmed or not,
which any node that holds the log passes on by gossip. The returning node learns that its copies belong elsewhere. It keeps those with a later term than their leader's in `abandoned/`.

Such a log now also [begins a new era](newer-disk-returns-after-rewind.md). That covers a snapshot taken amid a move, which lists the newcomer already. This rule still holds where the clock is wrong at boot.
