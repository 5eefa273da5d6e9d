# Posting a ship's new destination erases its IMO number and draught

- State: fixed
- Kind: data
- Found by: an independent test of the feeds
- Test: `StandardsTest.aNewDestinationKeepsTheRestOfTheVoyage`

The four parts of a voyage were replaced together. Each that is left out now stays. A null still clears an ETA or a destination,
or a ship's new port would keep the old one's ETA.
