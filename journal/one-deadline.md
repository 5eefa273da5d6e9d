# One deadline, and refusals that are heard

This replaces the worker's part of [Overload](overload.md) and [Queues that end by themselves](passing-queues.md). `Triage` and the gateway's windows stay.

**The problem.** With plain JSON senders and a little too little CPU, accepted reports took 30 s.
