# A large cluster that is overloaded can take up to 10 s to publish accepted reports

- State: open
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `harbor-watch check --data DIR --coasts 18 --rate 450000`, against 48 nodes

On 0.5.0, 48 nodes at 8 million reports a second were late on 9 of 18 coasts, and five busy nodes of 2 cores had a reader 40 s behind. Admission has been rebuilt since, but has not run on over six machines.

No fix was tried. Only a real flood on many machines shows it, so it has no quick test.
