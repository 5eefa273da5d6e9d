# Bearings, late positions and radars that track

## Reports that place nothing

A bearing must be saved once, listed once and kept whole, like any report. Two more columns would be copied with every plot at every stage, and need a new version of four formats.
The kind's byte already goes whole through all of them, and has spare bits. So one bit marks a bearing, and its angle and error borrow the columns of the ellipse.

A long error ellipse would need no format at all, but would let one bearing move an unrelated boat, or start a track. Crossing is left to the console, where a person can judge whether two bearings are of one caller.

Screens get bearings from the gateway that saved them, not from commits. Every replica leaves the stored observations unread, and a read of them scans whole lanes. A table of the shard would have needed a stream of its own.

A late position is stored under the time of its arrival, since admission, saved ids and retention all go by a time within 30 s. That makes a second attempt a different report, which its old `seq` would have refused as reused.
So it gets one that follows from its content, by which its shard [knows a repeat](bugs/late-position-resent-after-a-minute.md).

## Radars that track

A target's number is used again within seconds, so as an identity it would pass from ship to ship. It says only that two numbers are two objects now, which is what `scan` says. So a number that comes again begins a new scan.

Such radars smooth their tracks, and repeat them between turns. Repeats within 1.2 s are dropped, and the errors are set at 30 m and half a degree. Those figures are guesses: no recording of a real one was at hand.
The fields' order was checked against the documentation of two other parsers, but no other program was run on them.
