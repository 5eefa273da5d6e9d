# If a vouched-away node wakes while another is down, logs stay leaderless, `status` gives no reason and a vouch does nothing

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs' fixes
- Test: `CalmLogTest.aReplicaThatWasVouchedAwayGivesWayThoughItsVoteIsNeeded`

The first guess was a tie between two histories, but the simulation would not show one. The woken replica's history did give way. Its era was
the higher, though, and only a replica with a shut gate would vote for a lower one. It now asks such a candidate for its report, and votes for it
if its own history gives way. That is as safe as an empty log's vote, since it has acknowledged nothing in the other history.

Two running histories do tie if both were vouched for. `status` now says so, and what to do. Choosing one unasked could set saved reports aside.
