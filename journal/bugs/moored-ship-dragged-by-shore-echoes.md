# Rough echoes of the shore dragged a moored ship some hundred metres off

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aMooredShipIsNotDrawnOffByRoughEchoesOfTheShore`

Rough plots were kept off a sharp track for only 45 s, and a merge with a rough track gave the ship that one's place. A fix at rest now outweighs both for as long as it holds, and does not join a rough track that has proven nothing.
