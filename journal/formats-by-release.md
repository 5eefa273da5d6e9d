# What 0.13.0 and 0.14.0 added to the stored formats

[The manual](../docs/formats.md#levels) gives the rules for changing a format, and each class describes its own. This is the list that the manual kept of the changes themselves. It says
which release first wrote what, and so which numbers of tables, sections and pieces stored data may still hold. [0.11.0's](shorter-manual.md#the-formats-that-0110-added) are elsewhere.

From 0.13.0 on, an object of deeds is named by its hash, and a pack of observations lists its blocks with late positions under two keys of its identity index (`ObservationLayout`).
A byte after a pack's head, and a flag in a stored block's bounds, say that long legs are indexed.

A named track's piece 90 lists the neighbours that it has been seen apart from (`Acquaintance`). Releases up to 0.12.0 pass over it.
The lost ships that 0.13.0 lists in a `TrackerSnapshot`, in piece 82 and after a message's ghosts are no longer written or read.

The controller's entries and requests end in the request's id, and a request for its state ends in the piece that is wanted. Releases up
to 0.12.0 pass over both. The table `leaps` tells the state's histories apart. The entries `Leap` and `Piece` need level 3, unless a state
that no earlier release could log must be put back after a rewind. A backup's manifest has the registry's `lineage`, and under `later_items`
the tables that an earlier release would refuse. An optional section marks the case of an alert that was restored closed.

Since 0.13.0 a replica's report ends with its log's eras and founders (`Lineage`, `Founders`). Eras are drawn at
random. Below level 3 they lie within the 100,000 terms that 0.12.0 takes for one (`Eras`), and a replica notes its own in the file `era-in-age`.

0.13.0 adds to the alerts in this way. Cases, cancellations, shards' letters and gateways' queries have optional sections for where a
craft was, a sender's own time or its lack, and the versions of notes, also in a merged alert. Others have the calls that a shard missed, and the alerts that a case has taken in. A case may list one sensor with several times. Table 12 has the ends of alerts, and cancellations with no identity.
Table 9 has the updates that rules have yet to judge (`Ways`), and a `Contact` and a `NeighbourSummary` each have an optional section. Table 11
has the tracks that have left ahead of their rows. A stored zone or list
has more after its deflated bytes: the keys that its rules have kept through a change of exceptions, once every node runs 0.13.0, and a
stamp that differs with each put (`Shelf`). At any level, a sector's row ends in such a stamp of white space.
At level 3 a backup has each alert's case as an optional section of the alert, and the cancellations and closes as `table-endings`.

From 0.13.0 a row of the table `sessions` may have a `claim`, and the table `ended-sessions` has the hashes of the last thousand
with their times. A row of `notes` may have an `heir`. 0.12.0 passes over them all.

From 0.13.0 a shard's tables 16 and 17 have more ways that rules have yet to judge (`EndedWays`, `Arrears`). Its table 14
has the identities of tracks that have lately ended (`Bearers`), and its table 24
the ids of its late positions (`LateIds`).

From 0.13.0 the table `names` has pages of former names (`NamePages`), nodes tell each other of repeated names (`Repeats`) and keep them in `name-repeats/`, and a
stored voyage's ETA may lack its hour. A feed's spool has a file `reserve`, and entries of its `calls.json` have the
optional `speedMps` and `leadMs`. 0.12.0 reads all of these. The state files of `cot`, `nmea` and `asterix` are JSON (`CotRelay.Emergencies`, `TrackNumbers.Saved`).

From 0.13.0 a tracker's snapshot ends with its sensors' delays (`SensorSnapshot.writeLinks`), and the parcel that moves a cell with the
areas that overload has closed (`Closures`). 0.12.0 passes over both.

From 0.14.0 a stored zone has its history after its rules' keys (`ZoneHistory`), and the row of `Arrears` ends in a time. 0.13.0 passes over
both. It kept that history in a shard's tables 10 and 13, which a worker now empties. An alert whose cause is `rules` needs level 4.
A gateway's query has an optional section for the track of an officer's call, and one for why sensors are dead. At level 4 the table `feeds` has
the names of feeds, and the channel `feeds` their last words, as JSON.

At level 4 a log's voters may be joint (`Voters`). In entries, checkpoints, marks and reports, the incoming ones are then followed by a 0
and the outgoing ones. Nodes also ask each other for leases on the channel `state-version`. From 0.14.0, at any level, a replica's report
ends in a byte that says whether its disk was intact, and an era begins 1,000 terms into its age after a vouch that kept all.

A link has the frames `PIECE`, `CANCEL` and `OVERDUE` if the peer's greeting offers level 4, whatever the cluster's level is. A request with no channel
is a mark (`LinkBudget`). 0.13.0 answers it with a failure, which serves as well.

At any level, 0.13.0 also writes an alert's optional sections 80 and 83 (when and where else its calls were made), a trailing byte on a query for observations, a hold's `sensor` and `shared`, and the
registry's tables `audit-days`, `archive-troubles`, `closures` (the box and times of closed water) and `old-alerts`. 0.12.0 passes over them. A restore adds a row
`lost-FROM-TO` to `old-alerts` for each period of which it lacks alerts. The archive's deeds are in `audit/DAY/FROM-TO-HASH.jsonl`. Those of
0.12.0 have random names, and each release reads both.

From 0.13.0 the table `overflow` names the files in that folder (`Bundle`), which are `later_items` of a backup, and those lately removed. `past-notes` has the long notes that are gone (`PastNotes`), and `outages` what a vouch may have cost. A session's row has a `start`.
The table `forks` marks the histories of a state that is too large to leap below level 3, and a request for the state ends in that mark.
The table `edits` has the versions at which people's rows changed. 0.12.0 passes over them all.

From 0.14.0 the table `logs` has a time at which each shard's log has run, and a node's report on sensors ends in a byte that says whether it is cut. 0.13.0 passes over both.
That byte is a set of flags: 1 the report is cut, and 2 the node has just started. At level 4 nodes ask the controller's replicas on the channel `tokens-version`.
At level 4 the overflow has files of casualties' observations, in the archive's blocks, and the table `casualties` says how far each has been copied (`CasualtyRecords`).
