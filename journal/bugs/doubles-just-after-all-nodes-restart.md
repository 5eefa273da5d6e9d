# In an overload just after all nodes have restarted, a few craft are live twice for up to 19 s

- State: open
- Kind: picture
- Found by: [the audit](../promises-of-0.14.0.md), in both of its runs under a full storm on eight cores
- Test: none, since it was found after the release's last change of code, and only on real processes

One run had ten such craft, and the other two. All began within 40 s of the kill, while much of the storm was refused. The streams show three kinds. The causes are read from them, and were not replayed.

- **A raft and its beacon.** The raft's radar track is unconfirmed while the beacon keeps with it. After the restart both were updated seldom and late, and the radar's track turned live for 16 s.
- **A ship that crossed a shard's edge in the outage.** The new shard gave her a track, while the old shard left hers live and silent. That lasted 12 s for two nameless ships, and 19 s for a named one.
- **A flight in distress.** It got a second track in another shard, which was merged into the first after 14 s.

`faults kill-all` and `reboot-all` also had one and three long doubles, which may be [frozen tracks](frozen-tracks-count-as-doubles.md).
