# A `spoof` alert can end though its transponder has not agreed with its echo again

- State: fixed
- Kind: rules
- Found by: a review of the code
- Test: `EvidenceTest.aSpoofEndsWhenTheFixesAgreeAndNotWhenTheTrackerIsMerelyUnsure`

If the tracker's mark lapsed for 30 s, the alert ended like any other that is in doubt so long. It now waits for a fix that agrees.
This was found by reading, in search of [the one in 450](../rivals-by-pair.md) that ended early. That run was not repeated.
