# Just after an outage, a named ship's track can dart 150 m to a false plot for about two seconds

- State: open
- Kind: picture
- Found by: a replay of the simulated coast, stopped twice for 36 s
- Test: `BacklogTest.noNamedShipDartsOffAfterAnOutage`

While she waits for her fix, her own plots begin a nameless track. Until the two are merged, that one takes her plots, and hers is free to take clutter. In 20 runs
of 1,500 objects that happened 9 times, against 3 before [she waited after these outages too](early-backlog-leads-named-ship-off.md).

Refusing a named ship, for 10 s after an outage, each plot that lay 10 m beyond its own scatter from her was tried. In 60 outages 12 ships then darted, against 11, and mostly the same ones. It was not kept.
