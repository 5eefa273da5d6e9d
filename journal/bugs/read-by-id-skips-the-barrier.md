# A read by id can give an older version than a client has seen, at a node that is just hearing of the track

- State: fixed
- Kind: reads
- Found by: a review of how screens are served by area
- Test: `ReadTest.aTrackThatANodeFirstHearsOfAsItWakesIsNoOlderThanWhatWasCommitted`

A read by id first tries the shards that hold the track in the node's own mirror. If none did, it waited for no barrier. But the mirror applies its
waiting commits before the read is answered, and if those brought the track, the read gave that version however far the node was behind.
Such a read now asks the owners at once. No release had this fault.
