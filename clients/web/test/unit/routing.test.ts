import { expect, test } from 'vitest';
import { List } from '../../src/alerts/list';
import { callsFor } from '../../src/alerts/routing';
import type { Alert, Sector } from '../../src/server/shapes';

const DATE_LINE: Sector = {
  name: 'Fiji',
  corners: [
    [179, -18],
    [-179, -18],
    [-179, -16],
    [179, -16],
  ],
  held: { token: 'holder', by: '', time: 0 },
};
const WATCH = [
  { id: 'holder', role: 'officer' },
  { id: 'other', role: 'officer' },
  { id: 'chief', role: 'supervisor' },
];
const ALERT: Alert = {
  alert: 'a',
  version: 1,
  on: 'enter',
  priority: 'alarm',
  raised: 0,
  lon: -179.5,
  lat: -17,
  active: true,
  notes: [],
  closed: false,
};

test.each<[string, Partial<Alert>, number, string]>([
  ['a fresh one', {}, 59, 'holder'],
  ['one that has waited a minute', {}, 60, 'holder chief'],
  ['one that has waited two', {}, 120, 'holder other chief'],
  ['one outside', { lon: 0 }, 0, 'chief'],
  ['one with no place', { lon: undefined, lat: undefined }, 0, 'chief'],
  ['an emergency', { priority: 'emergency' }, 0, 'holder other chief'],
])('%s sounds for the right people', (_, changes, waitedS, expected) => {
  const called = WATCH.filter((each) => callsFor(each, { ...ALERT, ...changes }, [DATE_LINE], 1000 * waitedS));
  expect(called.map(({ id }) => id).join(' ')).toBe(expected);
});

test('an alert that returns from the shelf is first for its sector alone', () => {
  const list = new List();
  list.take([{ ...ALERT, shelved: { by: 'holder', until: 900_000 } }]);
  list.take([{ ...ALERT, version: 2, changed: 900_000 }]);
  list.take([{ ...ALERT, version: 3, changed: 950_000 }]);
  const hearersAt = (nowMs: number) =>
    WATCH.filter((each) => list.open().some((alert) => callsFor(each, alert, [DATE_LINE], nowMs))).length;

  expect([955_000, 960_000, 1_020_000].map(hearersAt)).toEqual([1, 2, 3]);
});
