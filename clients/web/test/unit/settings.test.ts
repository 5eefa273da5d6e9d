import { expect, test } from 'vitest';
import { formatSettings, parseSettings } from '../../src/state/settings';

test('every setting survives the address', () => {
  const address =
    '#page=playback&at=-39.10000,179.50000,12.25&track=7f3a&kinds=vessel,drone&min-kn=2.5&max-kn=30' +
    '&no-transponder=on&plots=on&palette=night&labels=off&vectors=off&list=off&period=1000,2000';
  expect(formatSettings(parseSettings(address))).toBe(address);
  expect(parseSettings(formatSettings(parseSettings('#kinds='))).filter.kinds).toEqual([]);
});

test.each([
  '',
  '#at=91,0,3',
  '#at=1,,3',
  '#track=../tokens',
  '#page=x&palette=y&min-kn=z',
  '#period=5,1e99',
  '#token=a',
])('the address %j gives the defaults', (address) => expect(formatSettings(parseSettings(address))).toBe('#'));
