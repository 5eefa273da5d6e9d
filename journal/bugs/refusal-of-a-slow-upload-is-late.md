# In a flood, a 429 can take 2 s or more

- State: open
- Kind: overload
- Found by: an independent test of the new gateway
- Test: none, since the test's own lag was in its times, and the cause is only read

Refusals took up to 2 s in floods, and 4.6 s in a flush, on busy cores. The aim is a second. By the code, a body whose upload takes over 50 ms waits for room a second time. No fix has been tried.
