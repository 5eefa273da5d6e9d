# The controller

**The problem.** Members, placement and the cell map need one decision maker, but nothing on the data path may wait for it.

It is one more replicated log, with a state machine of about 200 lines. Its entries are whole topologies, each fenced by the
version that it was decided on; a topology for 48 nodes is a few kilobytes, so a language of small edits would buy nothing.
Every node keeps a copy on disk and fetches from any peer that is ahead, so a node restarts and serves with the controller
down. Tokens and names ride on the same state.

**It states goals and remembers no work in progress.** A placement is "these nodes hold it, those should". Whichever node leads
the shard's log moves it there. A new controller needs no recovery, and a move to a node that dies is simply called off.

**The cell map is derived, not recorded.** The first plan was to commit the intent of each move and drive it to its end, through
changes of worker and of controller. But each shard already knows exactly which cells are its own, so the controller asks them
once a second and corrects its map. A move that ends while it is down, or that an admin makes by hand, needs no code at all.
A test makes 3,000 random splits and moves behind its back; one survey always recovers the map.

**Workers** are evened out by count, since the balancer evens out the shards. With five copies among 48 nodes the node with room
is often not a replica of any shard of the node with too many, so the search follows chains of handovers.

What went wrong on the way:

- Greedy placement of a new cluster was uneven, and the controller then spent its first seconds moving copies: 3 at 48 nodes, 45
  at 300. The first replica of each shard is fixed, to spread the first leaders, and the greedy choice did not count those
  still to come. Placing all first replicas first left nothing to move.
- Growing from three nodes to six, the first newcomer arrived a second before the others. A copy was moved to it and at once moved
  back. The controller now waits until every node has been up for 5 s before it improves anything; repairs do not wait.
- A node with a slow disk gives its workers away, still looks healthy, and would have been handed them back every 1.5 s, with a
  stall each time. A node that loses a worker while it is up now waits 15 s, doubling up to 10 minutes.
