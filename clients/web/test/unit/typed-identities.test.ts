import { expect, test } from 'vitest';
import { identitiesIn } from '../../src/state/typed-identities';

test.each([
  'MMSI\tName\tIMO\r\n243000005\tSEA WOLF 2\t9074729\r\n243000006\tΑΡΓΩ\t\r\n',
  'MMSI, IMO\n243000005, 9074729\n243000006,',
  'name;mmsi;imo\nSEA WOLF;243000005;9074729\nARGO;243000006;',
])('the heading and the names of a pasted table are passed over', (pasted) =>
  expect(identitiesIn(pasted)).toEqual(['mmsi:243000005', 'imo:9074729', 'mmsi:243000006']),
);

test.each([
  ['243000005\tARGO\n24300000O\tDELOS', '24300000O'],
  ['243000005\tARGO\n\tDELOS', 'DELOS'],
])('a row of a table with no sound number is refused', (pasted, blamed) =>
  expect(() => identitiesIn(pasted)).toThrow(`"${blamed}"`),
);
