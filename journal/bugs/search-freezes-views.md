# Officers who typed in the search box put every view on their node seconds behind

- State: fixed
- Kind: stalls
- Found by: an independent stress test
- Test: `ReadTest.costlyReadsLeaveTheThreadToTheViewsAndGiveWayToSmallOnes`, `ReadTest.likeReadsShareOneCopyAndThoseThatAreCancelledCostNothing`

With 60,000 named ships, 15 officers who typed one name put the views 8 s behind. Each key cost the views' thread 65 ms. All waiting reads ran before
the next frame, also those whose client had gone.

A search now takes a copy of the picture, and matches it on threads that give way to observations. Like reads of one turn share that copy. All reads
together get a third of the views' thread, the smallest boxes first, and one that gets no turn in 3 s is refused with 429. A request that is dropped
cancels its read. New views start in turns of 100 ms. The same typing now leaves the views 0.1 s behind.

A node holds 64 searches at once, and refuses more. Each still looks at every track and name, so many at once wait for each other. Tokens take turns at that, and at long
replies: in one queue, 3,000 OGC pages kept another token's small read waiting for over 10 s.
