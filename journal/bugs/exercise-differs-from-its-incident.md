# An incident that is run as an exercise differs from what the console showed, and does not say so

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none, since it takes a browser and a replay of minutes

The watch lists raise no alerts, and the chart is gone. A ship that reports every three minutes is absent for the first 90 s or so.
At the end the page says nothing, and each sensor raises an alert that it is silent. [Late positions](exercise-turns-buoys-into-ships.md) no longer become tracks.
