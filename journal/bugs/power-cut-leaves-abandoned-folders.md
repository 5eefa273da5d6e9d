# A power cut amid `add` or `drain` can leave `abandoned/` folders, though nothing was lost

- State: open
- Kind: tests
- Found by: trials on real nodes
- Test: none, since no way to repeat it is known

Those folders are meant for records that a replica had to give up, so an operator who finds one will look for a loss that did not happen. Why the replicas set them aside was not traced.
