# If a boat sinks with another within about 40 m on the same course, its alarm now and then goes on with the other

- State: open
- Kind: distress
- Found by: sinking one craft of each small world
- Test: `AlarmLifeTest.norWithOneThatRadarCanHardlyTellFromIt`

This is what is left of [distress-sails-off-with-another-boat](distress-sails-off-with-another-boat.md). With plots good to 10 m, it happened in 3 runs of 100 at 25 m,
in 2 at 40 m, and in none at 60 m. In the runs that were traced, the companion's track was merged into the casualty's or starved at about the time of the sinking.
The casualty's track then had plots without a break, as one does whose transponder has failed.

Giving a contested plot to the companion cured most such runs. Doing so when the plot fitted the casualty far better dragged the companion's track off, so such a
plot now moves neither. Not tried: remembering which tracks scans have seen together with the casualty, which the row has no room for.
