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

const readOrRefused = (pasted: string) => {
  try {
    return identitiesIn(pasted);
  } catch {
    return [];
  }
};

// These two show an open bug: watch-list-misreads-pasted-rows.
test.fails('a ship with two numbers is one entry', () =>
  expect(readOrRefused('STAR\t9074729\t237555030')).not.toHaveLength(2),
);

test.fails("a coast station's MMSI that has lost its zeros is no IMO number", () =>
  expect(readOrRefused('5030000')).not.toContain('imo:5030000'),
);

test.each(['912345678', '612345678'])('the phone number %s is no ship', (phone) => {
  expect(() => identitiesIn(`STAR\t237555030\t${phone}`)).toThrow(phone);
  expect(identitiesIn(`Name\tMMSI\tPhone\nSTAR\t237555030\t${phone}`)).toEqual(['mmsi:237555030']);
});

test('a mistyped MMSI is not dropped in silence', () =>
  expect(() => identitiesIn('STAR\t9074729\t237O55O30')).toThrow('237O55O30'));

test.each(['OCEAN 2000', 'SV1234', '17', '2026-03-01', '-'])('a column with %s is passed over', (cell) =>
  expect(readOrRefused(`237555030\t${cell}`)).toEqual(['mmsi:237555030']),
);

test.each(['MMSI_No\tIMO', 'ship_mmsi\timo_number', 'MMSIs\tIMO', 'Number\tIMO', 'MMSI\tLloyds'])(
  'no column is lost under the heading %s',
  (heading) => expect(identitiesIn(`${heading}\n237555030\t9074729`)).toEqual(['mmsi:237555030', 'imo:9074729']),
);

test('nor is one of identities', () =>
  expect(identitiesIn('MMSI\tDrone\n237555030\tuas:A1')).toEqual(['mmsi:237555030', 'uas:A1']));

test.each(['237 555 032', '237,555,032', '237-555-032'])('the grouped digits %s are refused', (cell) =>
  expect(() => identitiesIn(`DELOS\t${cell}\t9074729`)).toThrow(cell),
);
