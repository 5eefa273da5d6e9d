# TAK got a rescue beacon as an ordinary contact, and the default binary stream had no distress

- State: fixed
- Kind: distress
- Found by: an independent test of 0.9.0
- Test: `StandardsTest.takIsToldOfAnEmergencyAndOfItsEnd`, `UpdateFormatsTest.theDefaultBinaryFormCarriesDistressWhereOlderReadersIgnoreIt`

CoT had the emergency only in the label. A track in distress now also has a 911 alert, with the types of ATAK's own `EmergencyType`: `b-a-o-tbl`, and `b-a-o-can` to end it.

Version 1 of the binary stream left the condition out, since its readers take the whole word that held it for the time. Making version 2 the default would have broken them. The row now has a flag that they were told to ignore, and the condition in bytes that were private.
