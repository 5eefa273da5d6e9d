# Five things that a port could not do

Tried as a new user would, a port's load was easy. The gaps were at the edges: a MAYDAY by voice, a radar's echoes from land, a dead receiver,
a container, and an exercise. None of the five may add to the cost of an ordinary report.

## A MAYDAY by voice

It is posted to `/v1/calls` like a sensor's, so the one decision on whose a signal is (`Sighting.match`) places it, and no stored format changed.

- A call with no identity never finds a radar's track by place. So a query may name the track that the officer chose, in an optional section.
- A text's priority follows from its words. A stated priority would have changed `Signal` and its stored form, so the console begins a lesser call with `PAN-PAN` or `MARK`.
- Nameless calls within about 750 m are one craft's, so a mark beside a casualty would have become a note on her alert, and moved it. Each mark has an identity of its own.
- The npm package `geo-coordinates-parser` 1.7.4 was tried on 20 spellings, and rejected. It refused `33.668, -118.29`, and read `-0.5 -0.25` as 0.083, 0.417.
  The console's own parser has 40 lines, and refuses what could be read in two ways.

## Radar masks

The obvious design ends each masked plot's track at birth. It was not built: it looks up every stray plot, and leaves no track on a fixed echo, so a
ship that passes could take that echo's plots and stay there. Instead masked tracks are followed as usual, and the tracker asks about masks only
as a nameless track would first be shown. It saves no state for this, so takeovers and handoffs need nothing. In `MaskTest` a boat passes between
twelve echoes, 30 and 60 m off, with a tenth of its plots missed and three takeovers. It keeps its one track with all eight seeds.

A wrong guess: that a supervisor's *End* would clear a false track from before the mask. It came back after ten minutes, as a track that had once
been live. It now loses that standing if its End runs out inside a mask.

At first a masked track kept its score as it left, so [one plot of sea clutter could show a car](bugs/clutter-leads-cars-out-of-a-mask.md). It now starts over.

## Feeds' health

A feed posts its sources' state every 5 s to any node, which passes it to the others. Only the feeds' names go to the controller, once each.

A dead source also silences its sensors, which have alerts of their own. The first rule gave the source an alert unless its sensor was flagged as silent.
That raised two in turn, since a new sensor is flagged late. Now the alert takes its sensor's name if the source has only that one and it has not
been heard since. Otherwise it replaces the alerts of the sensors that it has silenced.

## Containers

A Containerfile of ten lines wraps the release archive. Jib would need no engine, but cannot run `precompile` in the image. A StatefulSet's pods must have the same
ports, hence `init --same-ports`, and their file is read-only, hence `node --state`. No engine was at hand, so `ContainerTest` makes the pods from mount namespaces.

## Exercises

An exercise is a cluster of its own. Marking replayed reports inside the real one would touch every report, and every reader would have to heed the mark.
