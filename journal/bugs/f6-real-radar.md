# On recordings of a real radar, boats are off the screen for nearly a tenth of the time

- State: open
- Kind: picture
- Found by: scoring recordings of a real radar
- Test: none, because it needs recordings that the project does not hold

In 0.6.0 boats were on the screen for 91.4% of the time and live for 88.1%, against 92.6% and 88.6% in 0.5.0. One long double was made of a boat's wake.

It has not been traced, nor measured again since.
