# "MOB MOB MOB" raised no alarm, and "ROGER MAYDAY" raised one

- State: fixed
- Kind: distress
- Found by: an independent test of the clients
- Test: `AisSignalsTest`, in its table of texts

Ten more wordings were misjudged, such as "MAYDAY SINKING EPIRB OFF", which passed for a cancellation. `SafetyText` has the phrases now, and their denials.
[Free text is judged by rules](safety-text-misjudged-since-fix.md), so other wordings can still be misjudged.
