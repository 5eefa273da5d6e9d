# A new cluster, or one in a flush, refused reports that it could have published in time

- State: fixed
- Kind: overload
- Found by: the fault suite
- Test: `PassingQueueTest.aNewCoastThatCanBePublishedInTimeLosesNothing`

See [the trace](../passing-queues.md) for the causes, the fixes and the runs. [With less CPU it still refuses](e9-full-load-refused-in-part.md).
