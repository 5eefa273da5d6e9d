# Two marine radars on two TCP ports of one host were one sensor, and their boats stayed doubled

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.radarsOnTwoConnectionsOfOneHostAreTwoSensorsAndShareItsGps`

Each connection named its radars by itself, so the tracker had one alignment for both, and a GPS on another port was not used. All of a feed's
connections now share their radars, places and headings. Namesakes are numbered by their sources' addresses, not by which spoke first, so that a pair
of feeds agrees. A radar is therefore renamed once if one that comes before it is first heard later.
