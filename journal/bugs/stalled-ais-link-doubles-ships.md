# After a link stalls, a feed dates the backlog as new, and moving ships are shown twice

- State: fixed
- Kind: picture
- Found by: an independent test of the clients
- Test: `BacklogTest`

A stall of 45 s left 37 of 40 ships live twice. An AIS report gives only the second of its fix. The feed trusted that second for 25 s, and otherwise
took the transponder's clock for wrong and dated the report by its arrival.

`Receiver` now gathers what comes first on a connection, or after 3 s of silence, as a burst. `LinkClock` takes a burst for a backlog if its seconds
run faster than they came, or if the ships have sailed less than the silence would have let them. It follows the seconds, and the ships' runs choose
the minute. A link that drains slowly keeps a delay until it has caught up. Remote ID's time within the hour is trusted for the whole silence. Reports
with no time at all cannot be dated, so `Backlog` refuses them aloud when one craft is in four places at once.

Two simpler rules were dropped on paper. Following the seconds forward from the start of the silence dates everything a minute late, for good, after a
receiver was merely off. Spreading a burst evenly over the silence misplaces an aircraft by kilometres.

It costs a wait of 0.1 to 1 s for the first reports after a silence. It does not see a delay that grows with no silence, a slow drain of reports
without times, or one sender's stall on a UDP port that others keep busy.
