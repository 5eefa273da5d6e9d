# A ship that appears in a crowded anchorage can be two live, named tracks for up to 29 s

- State: open
- Kind: picture
- Found by: [runs on twelve machines](../twelve-machines.md)
- Test: none, since it has shown only on real clusters. That entry has the command, and run 7 the seed

**How it shows.** Six runs of 170 s had 24 coasts in all, and 13 such ships. One was in a run with no fault and nothing refused. None began before second 123, and the usual check ends at 120.
A run of 190 s whose eight coasts began 20 s apart had none.

Each ship had appeared during the run, in a harbor's anchorage, on a berth that another had left a minute before. Both of its tracks had an identity, lay within 20 m of it, and were mostly fed by its reports.
In most cases one had gone live as the spell began, and the other 7 to 26 s before.

**A guess.** The older track began on the newcomer's plots, and took the name of a neighbour or of the ship that had left. The newcomer's first fix then began a second, and two names are not merged. The checker does not print the identities, so this is not known.

**Tried.** Sixteen simulated harbors of 5,000 ships ran for 200 s at the same rate, with no cluster: eight on one tracker, and eight on six with cells of level 13. None had a long double.
A whole coast on 24 trackers had one of 12 s, which was not looked into.
