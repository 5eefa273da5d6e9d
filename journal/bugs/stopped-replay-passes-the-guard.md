# A replay that had been stopped was let in among real traffic with no check

- State: fixed
- Kind: feeds
- Found by: an independent test of exercises
- Test: `exercise.test.ts`

A stop leaves a batch unanswered, and a spool with such a batch skipped the guard, so that it could be delivered through an outage. The whole rest of the recording went with it: 1,358 reports in the first seconds.
The spool was named by the file alone, so a replay that was stopped in an exercise also resumed midway into another cluster.

The guard is now always asked. Letting only the unanswered batch through was considered, but it is as false as the rest. A replay's default spool is named by its cluster too.
The price is that a replay cannot be resumed while the cluster is away.
