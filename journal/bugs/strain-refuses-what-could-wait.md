# A new cluster, or one in a flush, refused reports that it could have published in time

- State: open
- Kind: overload
- Found by: the fault suite
- Test: none yet

See [the trace](../passing-queues.md) for the causes, the fixes and the runs. [With less CPU it still refuses](e9-full-load-refused-in-part.md).

Its test, and any fix named here, [were undone](../passing-queues.md) together, and are in e9f25a7c.
