# Distress from a sender with a fast clock was refused as `future`, and raised no alert

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `IngestTest.distressThatIsDatedInTheFutureIsRefusedAsAReportButRaisesItsAlert`

A worker refuses any report that is over 5 s ahead. `feed` then posts its distress as a call, and `/v1/late-positions` hears it, but a sender of its own to `/v1/observations` had only the refusal.

The gateway now hands such distress to the alerts, dated by its arrival, before it answers. The line is still refused, since no track takes it. If the alerts cannot take it, the answer is 503.

A cancellation that is dated ahead is only refused, so the alarm stays. So is distress that is `late`: the gateway cannot tell a slow clock from the resend of a call that has been closed, and its sender can state which by another route.
