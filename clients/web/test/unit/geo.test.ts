import { expect, test } from 'vitest';
import { bboxOf, covers, latOf, lonOf, xOf, yOf } from '../../src/geo/mercator';
import { rangeAndBearing } from '../../src/geo/range';
import { altitudeText, bearingText, positionText, rangeText, speedText } from '../../src/geo/units';
import { landShapes } from '../../src/map/shapes';
import { areaFor, isCoarse } from '../../src/picture/coverage';
import { CAMERA } from './tracks';

test('the projection and its inverse agree', () => {
  expect(lonOf(xOf(-122.4))).toBeCloseTo(-122.4, 9);
  expect(latOf(yOf(78.2))).toBeCloseTo(78.2, 9);
});

test('a screen over the antimeridian has west greater than east', () => {
  const [west, , east] = bboxOf({ ...CAMERA, lon: 180, zoom: 8 });
  expect(west).toBeCloseTo(178.63, 2);
  expect(east).toBeCloseTo(-178.63, 2);
});

test('the whole world reaches the poles', () => {
  expect(bboxOf({ ...CAMERA, lat: 0, zoom: 0 })).toEqual([-180, -90, 180, 90]);
});

test('a box covers another across the antimeridian', () => {
  expect(covers([170, 0, -170, 10], [-179, 1, -175, 2])).toBe(true);
  expect(covers([170, 0, -170, 10], [175, 1, -160, 2])).toBe(false);
  expect(covers([-180, -90, 180, 90], [175, 1, -160, 2])).toBe(true);
});

test('a small pan keeps the stream, and a large pan or a close zoom replaces it', () => {
  const asked = areaFor(CAMERA);
  expect(areaFor({ ...CAMERA, lon: CAMERA.lon + 0.001 }, asked)).toBe(asked);
  expect(areaFor({ ...CAMERA, lon: CAMERA.lon + 0.1 }, asked)).not.toEqual(asked);
  expect(areaFor({ ...CAMERA, zoom: CAMERA.zoom + 1 }, asked)).not.toEqual(asked);
});

test('a view is coarse once a pixel is 50 m wide', () => {
  expect(isCoarse({ ...CAMERA, lat: 0, zoom: 10.5 })).toBe(true);
  expect(isCoarse({ ...CAMERA, lat: 0, zoom: 10.7 })).toBe(false);
  expect(isCoarse({ ...CAMERA, lat: 60, zoom: 10 })).toBe(false);
});

test('a minute of latitude is a nautical mile, and east across the antimeridian is the short way', () => {
  expect(rangeAndBearing([23, 39], [23, 39 + 1 / 60])).toEqual({
    rangeM: expect.closeTo(1853, 0) as number,
    bearingDeg: 0,
  });
  const across = rangeAndBearing([179.5, 0], [-179.5, 0]);
  expect([rangeText(across.rangeM), bearingText(across.bearingDeg)]).toEqual(['60.0 NM', '090°']);
});

test('figures are nautical, and round without overflowing', () => {
  expect([speedText(5.144), altitudeText(3048), bearingText(359.7)]).toEqual(['10.0 kn', '10,000 ft', '000°']);
  expect(positionText([-8.9999999, -39.5])).toBe('39°30.000′S 009°00.000′W');
});

test('land across the antimeridian stays in one piece', () => {
  const ring = [179, -179, -179, 179].map((lon, index) => [lon, index < 2 ? 0 : 1]);
  const [island] = landShapes({ type: 'MultiPolygon', coordinates: [[ring]] }).features;
  const lons = island?.geometry.type === 'Polygon' && island.geometry.coordinates[0]?.map(([lon]) => lon);
  expect(lons).toEqual([179, 181, 181, 179, 179]);
});
