import { RADIANS, type LonLat } from './mercator';

const EARTH_RADIUS_M = 6_371_008.8;

/** Degrees clockwise from north. */
export const bearingOf = (east: number, north: number) => (Math.atan2(east, north) / RADIANS + 360) % 360;

/** Great-circle distance and initial true bearing. */
export function rangeAndBearing(from: LonLat, to: LonLat): { rangeM: number; bearingDeg: number } {
  const lat1 = from[1] * RADIANS;
  const lat2 = to[1] * RADIANS;
  const dLon = (to[0] - from[0]) * RADIANS;
  const east = Math.cos(lat2) * Math.sin(dLon);
  const north = Math.cos(lat1) * Math.sin(lat2) - Math.sin(lat1) * Math.cos(lat2) * Math.cos(dLon);
  const up = Math.sin(lat1) * Math.sin(lat2) + Math.cos(lat1) * Math.cos(lat2) * Math.cos(dLon);
  return { rangeM: EARTH_RADIUS_M * Math.atan2(Math.hypot(east, north), up), bearingDeg: bearingOf(east, north) };
}

/** Along a great circle. The longitude may pass 180°, so that a line to it is drawn the short way. */
export function placeFrom([lon, lat]: LonLat, bearingDeg: number, rangeM: number): LonLat {
  const [arc, from, bearing] = [rangeM / EARTH_RADIUS_M, lat * RADIANS, bearingDeg * RADIANS];
  const sinTo = Math.sin(from) * Math.cos(arc) + Math.cos(from) * Math.sin(arc) * Math.cos(bearing);
  const turn = Math.atan2(Math.sin(bearing) * Math.sin(arc) * Math.cos(from), Math.cos(arc) - Math.sin(from) * sinTo);
  return [lon + turn / RADIANS, Math.asin(sinTo) / RADIANS];
}

export interface Course {
  timeMs: number;
  lon: number;
  lat: number;
  eastMps: number;
  northMps: number;
}

/** By dead reckoning. */
export function placeAt({ timeMs, lon, lat, eastMps, northMps }: Course, atMs: number): LonLat {
  const degrees = (atMs - timeMs) / 1000 / EARTH_RADIUS_M / RADIANS;
  return [lon + (eastMps * degrees) / Math.cos(lat * RADIANS), lat + northMps * degrees];
}

/** How close two craft come if they hold their courses, and how soon. Undefined if they are not closing. */
export function closestApproach(
  one: Course,
  other: Course,
  nowMs: number,
): { rangeM: number; inMs: number } | undefined {
  const { rangeM, bearingDeg } = rangeAndBearing(placeAt(one, nowMs), placeAt(other, nowMs));
  const [east, north] = [rangeM * Math.sin(bearingDeg * RADIANS), rangeM * Math.cos(bearingDeg * RADIANS)];
  const [eastMps, northMps] = [other.eastMps - one.eastMps, other.northMps - one.northMps];
  const inS = -(east * eastMps + north * northMps) / (eastMps ** 2 + northMps ** 2);
  return inS > 0 ? { rangeM: Math.hypot(east + eastMps * inS, north + northMps * inS), inMs: 1000 * inS } : undefined;
}
