# Each time that the disk of a lone node fills completely, it leaves another `abandoned/` folder

- State: fixed
- Kind: stalls
- Found by: an independent test, by reading
- Test: `BadDiskTest.theOnlyReplicaKeepsNoCopyOfAWriteThatItSawFail`

Another program filled the disk four times under load, and four folders were left, each with a copy of the open log file. Nothing was lost.

The failed write left a torn tail. A replica with no peers keeps those, since damage can look the same. But the process that saw the write fail knows better. If its log still has all that came before that write, it now keeps no copy.
