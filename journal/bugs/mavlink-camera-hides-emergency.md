# A camera's heartbeat hides its drone's emergency

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `MavlinkTest.noCalmWordFromAnotherSourceHidesAnEmergency`

Any component that named an autopilot overwrote the vehicle's state. Heartbeats of accessories are now passed over, the main autopilot decides the
kind, and each component and each kind of message keeps its own word on distress. The vehicle is in distress while any says so.
