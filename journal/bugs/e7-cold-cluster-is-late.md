# A cluster's first seconds under load can delay reports by up to 9 s, or refuse them

- State: open
- Kind: overload
- Found by: the outside audit
- Test: `SmallNodesFloodTest`, which shows the bugs of a flood together

Code that is not compiled yet, and the compilers themselves, take the cores. A new cluster at 400,000 a second also refused 5% in one run of two. The seeded rig
slows only the worker, which then answers within 3 s, so the delay probably lies in the gateway and the streams.

No fix was tried.

To see it alone, run `harbor-watch flood --data DIR --objects 6000 --times 16 --plain`, on three new nodes that share two cores.
