# A heading such as "Longitude (°W)" is ignored, a GPS line hides SBS, and unended sentences are lost between datagrams

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `AsSavedTest`

The heading now gives the sign. The second came with the fix for a DSC radio's own fixes: a plain NMEA line now decides the format only if no other
line does. Of sentences with no line ends, a flow now keeps the last if it is unfinished.
