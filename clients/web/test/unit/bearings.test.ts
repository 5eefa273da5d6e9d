import { expect, test } from 'vitest';
import { bearingShapes } from '../../src/map/clue-shapes';
import { crossingOf, liesOn, newestOfEach, type Bearing } from '../../src/geo/bearings';
import type { LonLat } from '../../src/geo/mercator';
import { placeFrom, rangeAndBearing } from '../../src/geo/range';

const taken = (sensor: string, [lon, lat]: LonLat, of: LonLat, time = 0): Bearing => ({
  sensor,
  time,
  lon,
  lat,
  bearing_deg: rangeAndBearing([lon, lat], of).bearingDeg,
});

test.each<[LonLat]>([[[23.2, 39.1]], [[179.9, -16]], [[20, 78]]])('two bearings cross on a caller at %j', (caller) => {
  for (const apartDeg of [20, 90, 160, -70]) {
    const one = taken('one', placeFrom(caller, 80, 60_000), caller);
    const other = taken('other', placeFrom(caller, 80 + apartDeg, 35_000), caller);
    expect(rangeAndBearing(crossingOf(one, other) ?? [0, 0], caller).rangeM).toBeLessThan(10);
  }
});

test('bearings of different moments, nearly in line or pointing apart give no fix', () => {
  const caller: LonLat = [23.2, 39.1];
  const one = taken('one', [23, 39], caller);
  const other = taken('other', [23.4, 39], caller);
  expect(crossingOf(one, other)).toBeDefined();
  expect(crossingOf(one, { ...other, time: 4000 })).toBeUndefined();
  expect(crossingOf(one, { ...other, bearing_deg: other.bearing_deg - 180 })).toBeUndefined();
  expect(crossingOf(one, taken('other', [23.01, 39], caller))).toBeUndefined();
});

test('a ship is on a bearing within twice its error, across north too', () => {
  const bearing = { sensor: 'df', time: 0, lon: 23, lat: 39, bearing_deg: 359, err_deg: 1 };
  const on = (bearingDeg: number, rangeM = 20_000) => liesOn(bearing, placeFrom([23, 39], bearingDeg, rangeM));
  expect([on(0.9), on(357.1), on(1.1), on(179), on(359, 110_000)]).toEqual([true, true, false, false, false]);
});

test("a sensor's newest bearing is the first in the list", () => {
  const [newer, older] = [taken('df', [23, 39], [23, 40], 9), taken('df', [23, 39], [24, 39], 1)];
  expect(newestOfEach([newer, older])).toEqual([newer]);
});

test('a fix stays, with its age, when one finder reports again alone', () => {
  const west = { sensor: 'west', time: 0, lon: 20, lat: 0, bearing_deg: 45 };
  const east = { sensor: 'east', time: 0, lon: 20.2, lat: 0, bearing_deg: 315 };
  const { features } = bearingShapes([{ ...west, time: 10_000 }, east, west], [], 10_000);
  const names = features.map(({ properties }) => String(properties?.name));
  expect(names.filter((name) => name.startsWith('Fix'))).toEqual([expect.stringContaining('10 s ago')]);
});
