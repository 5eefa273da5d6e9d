# A merge that is undone leaves one boat's PAN-PAN on the other boat

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `OfficersCallsTest.aCallGoesBackToItsBoatWhenAMergeIsUndone`

The alert followed the survivor, and the boat came back under a new id. An officer's call now asks what has become of its chosen track. While that is hidden, its alert joins no other, and once it is shown again, the alert goes back.

[One case](merge-that-ends-across-an-edge-keeps-pan-pan.md) was fixed later.
