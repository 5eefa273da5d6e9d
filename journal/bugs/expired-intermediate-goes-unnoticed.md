# A node swapped a working certificate for a chain whose intermediate had expired

- State: fixed
- Kind: access
- Found by: an independent test with deployments as people set them up
- Test: `ClientPortTlsTest.aRenewalIsTakenOnlyIfTheIssuersThatClientsNeedAreValid`

It logged `certificate-renewed` and stayed ready, while no client could connect. Both dates were taken from the first certificate alone.

They are now those of the path that every client verifies, for renewals, warnings and readiness alike. Counting every certificate in the file would refuse chains that work: many end in an expired root, or in a root that an older one signed.
That last case looks just like a second intermediate, so the last of several issuers is not counted.
