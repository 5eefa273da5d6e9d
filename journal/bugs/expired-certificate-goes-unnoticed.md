# A node serves an expired certificate, and calls itself ready

- State: fixed
- Kind: access
- Found by: trying a usual installation
- Test: `ClientPortTlsTest.aRenewalIsTakenOnlyWhenItIsWholeAndValidAndAnExpiredCertificateIsNotReady`

Nothing looked at its dates, and a renewal needed a restart. The files are now read every 2 s. The log and a metric warn from 14 days before, and `/readyz` fails afterwards.
