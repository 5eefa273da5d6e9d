# Far past its capacity, a cluster can show some ships of 60,000 as two live tracks for up to 17 s

- State: open
- Kind: picture
- Found by: the fault suite
- Test: none in the suite; `harbor-watch faults overload-both`

One run, on twelve cores that other tests also used, refused 71% of its reports and had 11 such ships. Its p99 was 10.8 s. The four that were read
each had a nameless second track, and one of the two 300 to 630 m off and 7 to 33 s old. That is not the pattern of the [false
aircraft](f1-false-aircraft-while-scans-are-skipped.md), which the same load showed 5 to 7 of in 0.6.0 on cores of its own.

It is not traced, and 0.6.0 was not run under the same conditions, so it is not known whether it is new.
