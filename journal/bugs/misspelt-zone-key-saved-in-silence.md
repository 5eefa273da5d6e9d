# A zone with `rule` for `rules` was saved without a word, and raised nothing

- State: fixed
- Kind: rules
- Found by: a trial from outside
- Test: `OrderJsonTest.everyKeyOfAZoneThatHasNoEffectIsFound`, `orders.test.ts`

A Feature's unknown keys were kept, since mapping programs write their own. They still are, but the reply of a put, an import or a preview names them all, and the console shows that.

Refusing only the keys that resemble ours was not built. A file's own `radius` or `schedule_id` would then bar its import, and a key such as `alerts` would still pass in silence.
