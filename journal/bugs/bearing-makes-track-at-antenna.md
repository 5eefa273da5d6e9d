# A report that is only a bearing makes a live track at the antenna

- State: fixed
- Kind: picture
- Found by: a review of 0.9.0
- Test: `UntrackedReportsTest`

Unknown keys of a report are ignored, and `bearing_deg` was one. So `lat` and `lon`, which are then the sensor's own, were tracked as an object.

Such a line is now [a bearing](../asides.md), which no track follows.
