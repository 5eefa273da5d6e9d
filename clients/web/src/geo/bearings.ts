/** Lines of bearing, from direction finders and cameras. */
import { RADIANS, type LonLat } from './mercator';
import { placeFrom, rangeAndBearing } from './range';

export interface Bearing {
  sensor: string;
  time: number;
  lon: number;
  lat: number;
  bearing_deg: number;
  err_deg?: number;
}

/** About as far as a coast station hears VHF. */
export const REACH_M = 100_000;

const USUAL_ERROR_DEG = 2;
const SIGMAS = 2;
const ONE_MOMENT_MS = 3000;
/** Lines that meet at less say nothing of the range. */
const LEAST_CUT_DEG = 10;

export const halfWidthDeg = ({ err_deg = USUAL_ERROR_DEG }: Bearing) => SIGMAS * err_deg;

export function liesOn(bearing: Bearing, place: LonLat): boolean {
  const { rangeM, bearingDeg } = rangeAndBearing([bearing.lon, bearing.lat], place);
  const offDeg = Math.abs(((bearingDeg - bearing.bearing_deg + 540) % 360) - 180);
  return rangeM <= REACH_M && offDeg <= halfWidthDeg(bearing);
}

/** By the sine rule. Within the reach, a triangle on the Earth is as good as flat. */
export function crossingOf(one: Bearing, other: Bearing): LonLat | undefined {
  if (one.sensor === other.sensor || Math.abs(one.time - other.time) > ONE_MOMENT_MS) return undefined;
  const out = rangeAndBearing([one.lon, one.lat], [other.lon, other.lat]);
  const back = rangeAndBearing([other.lon, other.lat], [one.lon, one.lat]);
  const atOne = (one.bearing_deg - out.bearingDeg) * RADIANS;
  const atOther = (back.bearingDeg - other.bearing_deg) * RADIANS;
  const cut = Math.sin(atOne + atOther);
  const fromOneM = (out.rangeM * Math.sin(atOther)) / cut;
  const fromOtherM = (out.rangeM * Math.sin(atOne)) / cut;
  const isInReach = [fromOneM, fromOtherM].every((rangeM) => rangeM > 0 && rangeM <= REACH_M);
  return isInReach && Math.abs(cut) >= Math.sin(LEAST_CUT_DEG * RADIANS)
    ? placeFrom([one.lon, one.lat], one.bearing_deg, fromOneM)
    : undefined;
}

/** The newest crossing of each pair of sensors, of bearings that come newest first. */
export function fixesOf(bearings: Bearing[]): { place: LonLat; time: number }[] {
  const byPair = new Map<string, { place: LonLat; time: number }>();
  for (const one of newestOfEach(bearings).toSorted((first, second) => second.time - first.time)) {
    for (const other of bearings) {
      const place = crossingOf(one, other);
      const pair = JSON.stringify([one.sensor, other.sensor].sort());
      if (place && !byPair.has(pair)) byPair.set(pair, { place, time: one.time });
    }
  }
  return [...byPair.values()];
}

/** Of bearings that come newest first. */
export const newestOfEach = (bearings: Bearing[]) => [
  ...new Map(bearings.toReversed().map((each) => [each.sensor, each])).values(),
];
