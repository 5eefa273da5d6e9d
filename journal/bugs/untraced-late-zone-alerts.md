# A zone's alert once never came, and a `dark` alert once came 4.7 s late

- State: open
- Kind: rules
- Found by: independent tests of the rules
- Test: none, since no way to repeat it is known

- Among 50,000 zones, one alert of 48 never came. A later run got all of 2,900, and another all of 480 while a node was killed.
- About 25 s after a kill, one `dark` alert came 4.7 s after it was due. That was one run.
