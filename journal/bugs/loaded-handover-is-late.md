# A handover that takes over 4 s, or over 3 s under a light load, delays accepted reports by as long

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `ShortfallsUnderLoadTest.norDoesASlowerHandover`

A new worker took what had piled up at any age, so that an outage would cost no report. See [slow nodes](../slow-nodes.md).

A worker now [refuses rows](../one-deadline.md) that it cannot publish in time, if over 2,000 wait. A smaller pile is no overload, and a refusal would make the Java client drop what it holds.
Nor is anything refused after a gap of over 4 s, when senders are already resending older reports. `aSlowHandoverSavesNothingLate` failed without this.

It stays open for those two cases, and since no slow handover was provoked on real processes. `harbor-watch faults starved` passed before and after, and `upgrade` was not run.
