# The alerts of a past moment cannot be listed if over 50,000 were open then

- State: open
- Kind: reads
- Found by: an independent test of the limits
- Test: none yet

`/v1/alerts?from=…&to=…` answers 400 however short the span is, since it has neither pages nor a box. An incident's export gives those of an area.
