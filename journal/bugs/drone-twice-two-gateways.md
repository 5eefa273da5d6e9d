# A drone is shown twice when one gateway names it by its serial number and another by its radio's address

- State: fixed
- Kind: picture
- Found by: an independent test of the formats
- Test: `TwoPathsTest.oneFeedMayNameADroneByItsSerialNumberAndByItsRadio`

Both gateways sent to one CoT feed. The two tracks agreed within 3 m, and both stayed live.

`Aliases` takes two names for one drone only if different sensors hear them, since one receiver that hears two names is hearing a formation. But a
feed is one sensor, however many gateways lie behind it.

A radio's address and another kind of name may now be one drone's in one feed too, while the two fly as one. Two addresses, or two serial numbers, stay two drones.
