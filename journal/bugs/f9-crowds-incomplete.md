# Ships in a crowd under one radar are not all on the screen, and those under 30 m apart are shown as one

- State: open
- Kind: picture
- Found by: the `one-radar`, `harbor` and `crowd-appears` scenarios
- Test: `ShortfallsTest.aHarborUnderOneRadarIsComplete`

Under one radar the picture is about 95% complete, and an anchorage in which all ships swing about 80%. A crowd that appears at once takes half a minute to fill.

Where plots' errors are as large as the gaps between ships, any track finds plots, so a new one is shown only after many scans. Showing them sooner doubles ships. No fix has been tried.
