import { expect, test } from 'vitest';
import { parsePosition } from '../../src/geo/position';
import { positionText } from '../../src/geo/units';

test.each([
  ['33°40.096′N 118°17.399′W', '33°40.096′N 118°17.399′W'],
  ['33.668, -118.29', '33°40.080′N 118°17.400′W'],
  ['33.668° , −118.29°', '33°40.080′N 118°17.400′W'],
  ['33.668,-118.29', '33°40.080′N 118°17.400′W'],
  ['-0.5 -0.25', '00°30.000′S 000°15.000′W'],
  ['33 40.1n 118 17.4w', '33°40.100′N 118°17.400′W'],
  ['33-40,1N, 118-17,4W', '33°40.100′N 118°17.400′W'],
  ['3340.1N/11817.4W', '33°40.100′N 118°17.400′W'],
  ['334006N1181724W', '33°40.100′N 118°17.400′W'],
  ['S05 03.5 E001 02.5', '05°03.500′S 001°02.500′E'],
  [`118°17'24"W 33°40'06"N`, '33°40.100′N 118°17.400′W'],
  ['33.5N 118W', '33°30.000′N 118°00.000′W'],
])('%s is read as %s', (typed, read) => {
  const place = parsePosition(typed);
  expect(place && positionText(place)).toBe(read);
});

test.each([
  '',
  '240000123',
  '33 40',
  '33° 40.1',
  '33,668 118,29',
  '33 40.1 118 17.4',
  '33 60.1N 118 17.4W',
  '33.5 10N 118W',
  '91N 10E',
  '10N 181E',
  '33N 118N',
  '-33N 118W',
  '3340N 2310E',
  'SEA WOLF 2',
])('"%s" is not taken for a position', (typed) => expect(parsePosition(typed)).toBeUndefined());
