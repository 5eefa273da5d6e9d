# On starved cores, the audit's sender posted its backlog as one body, and called the 413 untrue

- State: fixed
- Kind: tests
- Found by: the audit
- Test: none

It now splits what is due.
