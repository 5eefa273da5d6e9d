# A vouch for old disks brings back tokens that were revoked since

- State: open
- Kind: access
- Found by: a review of the manual
- Test: none yet

The old disks know nothing of the revocation, so the operator must revoke them again. Suspending all tokens after a vouch has not been tried.
