# Knowing that a sensor is ill

**The problem.** A sensor that died before a restart was in no node's ledger, so nothing could miss it. One fixed 15 s also called a
receiver that hears one anchored ship every 3 minutes silent most of the time.

**Where to learn its rhythm.** Each node's ledger is the obvious place, and wrong: a client spreads a sensor's requests over the nodes, so
each sees gaps that the sensor never had. One node adds up all ledgers every 5 s instead, and learns from that. Gaps under 5 s are invisible to it,
which does not matter under a 15 s floor.

**Where to keep it.** The controller's registry reaches every node and outlives restarts, but each change is copied everywhere. So "still heard" is written
every 5 minutes, and at once only for a new sensor, a new rhythm or the start of a silence.

**What was taken out.** Forgetting after 30 days would have let one wrong clock erase the table. It is bounded by count instead.

The limits for a changed bias (25 m, 0.25°) are the tracker's stated tolerance, not a measurement of false alarms.
