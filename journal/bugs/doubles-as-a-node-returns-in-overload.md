# When a killed node returns to an overloaded cluster, a few ships are counted as live twice for over 10 s

- State: fixed
- Kind: picture
- Found by: the audit
- Test: `UnseenInACrowdTest`, `MisalignedRadarTest.norIsItTakenForKnocked`

The judge gives a track to the object that sent most of its last nine reports. We traced six of its ten doubles. In each, the two tracks lay on two different ships, 70 to 500 m apart. In five, one ship's plots were being applied to the
other's track. The sixth was a supervisor's merge. The returning node had no part in it: the sender had been silent for 90 s, and then came back 13 s behind, with scans missing.
We replayed the record's reports through one tracker, in variants that drop up to 15% of them.

| cause | variants | before | after |
| --- | --- | --- | --- |
| A sound radar was [taken for knocked](crowd-known-in-part-taken-for-a-knock.md), and shifted by one row of a convoy. | 300 | 7 with doubles | none |
| Named ships in the harbor had lost their plots to new tracks, and took neighbours up to 160 m along their keels for their own echoes, for minutes. | 6 | 12 doubles; 10,074 reports over 45 m from their tracks | 3; 1,828 |

`Antennas.isOnlyEcho` asked only whether another track lay at the antenna or on the keel. Now a ship that does not say that it is long has no echo while six other craft lie within 200 m.
With fewer, a boat that keeps station on the keel of a ship that radars miss is still taken for its hull.

The doubles that are left are of the judge's making, as far as we looked: with an earlier form of the rule there were four, and in each the two tracks lay on different ships. The far reports that are left come in the
first 20 s and just after a silence, and were not traced.
