# When a ship in distress falls silent, its alarm sails off with another boat

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker
- Test: `AlarmLifeTest.theAlarmOfAShipThatSinksStaysThereWhenABoatComesBy`

A track in distress is never hidden or ended, so after a sinking it waited for any boat that passed, took a plot, and was merged with the boat's track.
Only beacons were kept from that.

`Casualties` now holds the rules. After about four of its usual gaps without a report (10 to 30 s), a casualty takes only reports that have its
identity or signal distress, and is merged with nothing else. Before that, a plot that a shown neighbour lacks goes to the neighbour.
The rules use only what the row keeps.

With a rescuer 30 m from a nameless casualty, a signalling plot sometimes went to the rescuer, who then had an alarm too. So the gate
favours a track in distress for such a plot.

The cost: if a radar loses a nameless casualty for that long and finds it again with no signal, the alarm stays where it was lost, beside a new track.

Marking one craft of each small world as in distress, and sinking it, showed more ways. A second ship with the casualty's identity took the alarm, and so did a
run of strays or a new track within the reach of a swerve. Those are closed. In 20 of 1,500 worlds the alarm still ends up over 300 m off. In the ones that were
traced, a boat in close company gave the next plots. If every echo of a long hull signals, each echo has an alarm.
