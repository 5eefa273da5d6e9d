# After a pause in a flood, a report of unknown outcome can be saved 20 s after it was first sent

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `harbor-watch flood --data DIR --objects 3000 --times 110`, with three nodes on one core, one of them paused for some seconds

The Java client sends a row in doubt until it is saved or late, since only "saved" settles it. A strained worker refuses such old rows first, so they are saved
when the flood ends. They are published promptly from then. Ending the doubt sooner needs a refusal that also binds the earlier attempt, which may still be on its way.

No fix was tried. Only a real flood on cores of its own shows it, so it has no quick test.
