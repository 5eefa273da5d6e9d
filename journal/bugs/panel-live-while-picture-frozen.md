# The selected ship's panel said Live under the warning of a frozen picture

- State: fixed
- Kind: console
- Found by: the project's tests
- Test: `containment.test.ts`, "a selected ship is never called live while the picture is frozen, even if the engine has stopped"

`console.test.ts` failed now and then on this. The warning goes by the engine's status, which comes four times a second. The panel went by the scene, which is built once a second when nothing arrives.
So they disagreed for up to a second, or for good if the engine had stopped. The panel now goes by both.

The test that failed had blocked the page's requests, and so took eight more with it. Those blocks are now lifted after each test.
