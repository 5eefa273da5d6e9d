# While 0.10.0 ran beside a later release, sensors' health failed on every node

- State: fixed
- Kind: stalls
- Found by: an independent test of backups and upgrades
- Test: `SensorWatchTest.theShorterReportOfRelease0100IsReadOnceThatNodeIsKnownToRunIt`

Nodes exchange a count for each verdict, with no length, and 0.11.0 added a verdict. One report that could not be read failed the
whole answer.

Each side now goes by the release that the other has declared, and an unreadable report counts under `missing_nodes`.
