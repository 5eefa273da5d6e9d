# A mask for one radar hid the boats that other sensors saw too

- State: fixed
- Kind: picture
- Found by: an independent test of the clients and connectors
- Test: `BoatsInMasksTest.aRadarThatIsNotMaskedShowsWhatAMaskedOneSeesToo`

The mask went by a track's last sensor. Each plot of the other radar counted as leaving the mask, which took the track's score away, so it started over in every scan.

`Masks` now counts the plots that no mask covers, whatever comes between them. Three in a row show the track for good. One stray plot does not.
