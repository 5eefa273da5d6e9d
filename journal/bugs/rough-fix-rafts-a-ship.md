# One rough fix rafts a ship to her neighbour, while her own berth keeps a track too

- State: fixed
- Kind: picture
- Found by: an independent test of the picture, in `real-coast`
- Test: `LapsingVerdictsTest.oneRoughFixDoesNotRaftAShipToHerNeighbour`

**How it showed.** Among ships 55 m apart, 21 of 60 whose first fix was 40 m off were live twice, for up to 52 s.

**The cause.** The census believed one fix within 16 m of a berth. Two names there were a raft, so it moored both tracks, and started a new one on the berth that was left. No rule doubted a rafted track.

**The fix.** A fix brings a track to a berth that another name claims only when two fixes of each ship have put both there, [by turns](../verdicts-that-lapse.md). A track that is there already stays, but one of the two is unconfirmed until then.

**What failed.** Asking whether scans gave both a plot does not work in a crowd, where a spare track takes its neighbours' plots in up to half of the scans. The census's own count of berths is used instead.
