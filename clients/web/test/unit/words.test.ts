import { expect, test } from 'vitest';
import { dateText, parseDate } from '../../src/geo/units';
import { explain, Refusal } from '../../src/server/request';

const NOON = Date.UTC(2027, 0, 31, 12);

test.each([dateText(NOON), '2027-01-31 12:00', ' 2027-01-31T12:00:00Z '])('%j is read as a time', (text) => {
  expect(parseDate(text)).toBe(NOON);
});

test.each(['', '2027-02-30 12:00', '2027-01-31 24:00', '31/01/2027 12:00', '2027-01-31 12:00+02'])(
  '%j is no time',
  (text) => {
    expect(parseDate(text)).toBeNaN();
  },
);

test.each([404, 429, 500, 502, 503, 504])(
  "an officer does not get a node's advice to programs with status %i",
  (status) => {
    const refusal = new Refusal(status, 'this node is cut off from the others; use another');
    for (const error of [refusal, new AggregateError([new TypeError(), refusal])])
      expect(explain(error)).toMatch(/^The cluster [^;]*\.$/);
  },
);

test('the reason for refusing an order is kept, as a sentence', () => {
  expect(explain(new Refusal(409, 'the track is in distress'))).toBe('The track is in distress.');
});
