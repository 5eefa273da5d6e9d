# A browser test of a sign-out that cannot reach the cluster failed now and then

- State: fixed
- Kind: tests
- Found by: CI
- Test: `people.test.ts`

It failed once in CI, which kept only its name, and in none of 60 runs on busy cores. The test blocks the sign-out with a route of Playwright's, reloads at once, and expects the token still to work.
A page that does only that, with no product, let the blocked request reach its server once in 350 reloads. The session would then be over. That fits, but is not proven to be what CI met.

The test now blocks the request inside the page. Its other risk was one read of `/v1/tracks`, which a starved node may answer with 503. That read now waits for its 200, which an ended session never gets.
