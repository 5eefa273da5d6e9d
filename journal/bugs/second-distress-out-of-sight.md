# A second distress stayed out of sight while the pointer rested on a scrolled list

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `storm.test.ts`

The list kept still for any pointer on it, if another call was waiting. It now does so only while that other call's row is in sight.
