# Beside a masked road, a car drove off with the alarm of a person overboard

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `BoatsInMasksTest.noCarDrivesOffWithAPersonOverboard`

A camera saw him for three seconds, 30 or 60 m from the road. His track took the next car's plots and drove 500 m. With no mask it stayed.

The guards of a casualty ask whether the other track has been live, and a mask withheld that. For the same reason, a casualty beside a road counted as alone after an outage.
A masked track is now [live to the tracker](../radar-masks.md), and only its row differs.
