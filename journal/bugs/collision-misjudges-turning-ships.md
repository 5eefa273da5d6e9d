# With rough radar, `collision` misses ships that meet in a turn, and calls ships abreast in a bend

- State: open
- Kind: rules
- Found by: an independent test of the rules
- Test: none, since it was seen in a few random runs on real nodes, whose plots were not kept

With plots that err by 40 m, a real collision in a turn was called for one pair of three. Radar tracks abreast in a bend were called for three pairs of three in one run, and for none of five in another.

It was not traced. The rule goes by the tracks' velocities, which probably lag in a turn. A turn that [has not yet begun](turn-between-reports-is-not-foreseen.md) is another matter.
