# On separate machines, a storm can take accepted reports over 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none yet

Twelve nodes had a p99 of 2.8 to 3.8 s. It has not been traced. The audit's storm over delayed links should show it.
