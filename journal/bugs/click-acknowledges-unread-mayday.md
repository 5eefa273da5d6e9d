# A click meant for a routine text acknowledged the same ship's MAYDAY

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `shared-alerts.test.ts`

The list guarded only against another row coming under the pointer. A row that grew graver in place sent its new version, which the server took. Every
action now names the version that was shown 400 ms before its press began, so the server's own check refuses it, for keys and dialogs too.
