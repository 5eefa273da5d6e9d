# An End whose reply is lost offers no Undo, and Cancel does not stop a slow Identify

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `corrections.test.ts`, "an End whose reply is lost" and "Cancel in Identify"

The page took every failure for a refusal. It now lists a correction before it sends it, and takes it off only if a node refuses it. Otherwise the
row says that it is not confirmed, and offers Undo, also after a reload.

Identify first searches for a holder of the identity, and went on to save whatever had happened meanwhile. Closing the dialog or typing now calls it off.
