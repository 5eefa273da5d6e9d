# A small named boat could have two live tracks side by side for over 10 s

- State: fixed
- Kind: picture
- Found by: an independent coast of 30,000 objects, with no fault
- Test: `BrokenWorldsTest.aBoatThatSharesItsIdentityAndStatesAnOldVelocityIsLiveOnce`

One of [19 long doubles](unfed-flight-stays-live.md) was a boat of 24 m, with tracks 29 m apart. Its record was not kept, so it could not be run again. Small worlds showed two ways past [the rule for close tracks](../two-only-while-shown-two.md).

- A seldom heard boat that no scan had seen lay 25 m from its own echo. The rule counted only scans since both tracks began, and took a ban on merging for proof of two. Now steady plots of the echo are enough (`aSeldomHeardShipIsNotLiveBesideItsOwnEcho`).
- Two tracks of one shared identity were never weighed. Now the one that no scan sees is unconfirmed once the identity is heard where it can have gone, until its next report.

The cost: a boat at anchor with no echo is unconfirmed until its next fix, when a namesake passes close by.
