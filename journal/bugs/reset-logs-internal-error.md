# A client that reset its connection was logged as an internal error, with a stack trace

- State: fixed
- Kind: access
- Found by: an independent test of the fixes
- Test: `IngestTest.workThatIsCancelledIsNoInternalError`

It came with [the fix for searches](search-freezes-views.md), and was never released. A request that is dropped cancels its work. After a reset that
happens before the connection counts as closed, so the cancellation was answered as an unknown failure, and each wrote 2.5 kB of log. It is now an
ordinary 503.
