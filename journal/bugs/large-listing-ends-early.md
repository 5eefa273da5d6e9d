# On a very busy machine, a listing of 256 MiB of zones can break off

- State: open
- Kind: reads
- Found by: the project's tests
- Test: none that fails every time

`ZonesTest.zonesThatCompressWellAreBoundedAllTheSameAndAreListedWhole` once failed with "the stream ended". It is not traced.
