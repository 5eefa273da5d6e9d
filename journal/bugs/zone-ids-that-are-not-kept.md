# An import takes zone ids that collide, or that can never be deleted

- State: fixed
- Kind: rules
- Found by: an independent test of access
- Test: `OrderJsonTest.anIdThatCouldNotBeKeptOrDeletedIsRefused`

Half a surrogate pair became `?` in the registry, and no path can name `.` or `..`. A new id must now be printable text, and neither of those. A zone that already has such an id can be imported again without rules.
