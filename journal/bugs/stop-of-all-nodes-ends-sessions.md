# An orderly stop of all nodes signed people out, if refresh tokens rotate

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `SessionsTest.anAnswerThatComesOnceTheControllerHasStoppedIsSavedAtTheNextStart`

A node waited for the provider's answers, but the controller had stopped and could not save them. Each answer now goes to the node's `unsaved-sessions` folder until it is saved, and the next start saves what is there.
The other nodes leave a claimed session alone for 30 s after they start or regain touch. It costs an fsync for each refresh.

On three real nodes, with a mock provider that took 7 s, 24 of 30 sessions outlived a stop before, and all do now.
