# A long listing of zones, or an incident's bundle, broke off when its node paused

- State: fixed
- Kind: reads
- Found by: the project's tests
- Test: `TokenDoubtTest.aLongReplyWaitsOutADoubtAndIsWhole`

On a very busy machine, `ZonesTest`'s listing of 256 MiB once failed with "the stream ended", exactly between two zones. On a real node, a pause of 3 s broke a listing of 48 MB three times in three.

The token is checked before each part. After a pause a node doubts its list of tokens for a moment, and answers 503. For a reply that has begun, that means a broken connection. An incident's bundle had the same check.

Both now wait, for up to 30 s, until the node is sure again. Nothing is sent meanwhile, and a token that was revoked in the pause still gets no more.
