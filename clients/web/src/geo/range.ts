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
