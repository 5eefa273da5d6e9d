# A worker near its limit of 500,000 tracks takes over 3 s to replace, and its takeover can run the next node out of memory on the default heap

- State: open
- Kind: stalls
- Found by: an independent test at scale
- Test: none in the suite, since it takes millions of ships and over 15 GB

At 495,000 tracks its cells were dark for 3.1 to 4.3 s. With 2.5 million ships on three nodes, a second node ran out of memory in 2 runs of 3. Both
are figures of 0.6.0. No fix has been tried, and ghosts now have room of their own, so a full worker needs more heap than it did.
