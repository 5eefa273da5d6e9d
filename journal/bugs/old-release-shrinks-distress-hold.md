# Going back to 0.12.0 shrinks a hold of distress to the place of the call

- State: open
- Kind: data
- Found by: an independent test of the archive's fixes
- Test: none yet

That release overwrites the row `distress-ID`. Below level 3, growth could go into `distress-ID.2`, which it leaves alone.
