# A ship that passed a place between two reports is called by a zone that was put after it had left

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aPassageBeforeItsZoneWasPutRaisesNothing`

A new zone judged the whole way since each track's last update. The zone now keeps [when it got each rule](../zone-history.md), and the rule judges a way that began earlier only from then on.
A time stored with the zone would have let one gateway's fast clock blind it. Late reports that are sent after the put are still judged in full. [Some such alerts remain](passage-before-a-zone-was-redrawn-raises.md).
