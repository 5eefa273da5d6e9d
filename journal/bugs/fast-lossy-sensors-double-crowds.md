# Sensors that suddenly scan thirty times as often, and lose most of their packets before the cluster, double ships in a crowd

- State: open
- Kind: picture
- Found by: a model of a flood
- Test: `FloodedCoastTest.andSoAreSpareTracks`

Three of eight such runs had an object live twice for over 10 s, one of them 31 objects. They were not traced. It is probably [the second cause in floods](../doubles-in-floods.md), a period that is no longer true.
The remedy there holds only while the worker knows that it is overloaded.
