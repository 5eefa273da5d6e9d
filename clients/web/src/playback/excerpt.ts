import { covers, latOf, lonOf, type Bbox } from '../geo/mercator';
import type { RecordedTrack } from '../server/shapes';
import { Recording } from './recording';

/** A track with the positions that an export of an area and a period holds. There is at least one. */
export interface Excerpt extends Omit<RecordedTrack, 'shown' | 'unconfirmed_during' | 'before' | 'after'> {
  /** It made no report there in the period, and was shown at its first position, which is from before. */
  beforePeriod: boolean;
}

/** From the history of just that area and period. A way through the area brings the positions at both its ends. */
export function excerptOf(recorded: RecordedTrack): Excerpt {
  const { track, into, kind, identity, name, callsign, former_names, emergencies, crossings, before } = recorded;
  const stoodAt = before && recorded.points.length === 0 && recorded.shown.length > 0 ? [before] : [];
  const ends = crossings?.flatMap(({ points }) => points) ?? [];
  const byTime = new Map([...ends, ...stoodAt, ...recorded.points].map((point) => [point[0], point]));
  const named = identity === undefined ? [] : ends.map(([time]) => ({ identity, from: time, to: time }));
  return {
    ...{ track, into, kind, identity, name, callsign, former_names, emergencies, crossings },
    identities: recorded.identities?.concat(named),
    points: [...byTime.values()].sort(([one], [other]) => one - other),
    beforePeriod: stoodAt.length > 0,
  };
}

/** Its last report was from the area, but playback has it outside on its way to the next as the period begins. */
export function hadLeft(recorded: RecordedTrack, area: Bbox, fromMs: number): boolean {
  if (recorded.points.length > 0 || recorded.crossings || !recorded.exits) return false;
  return new Recording([recorded], 0, Infinity).moversAt(fromMs).some((mover) => {
    const [lon, lat] = [lonOf(mover.xAt(fromMs)), latOf(mover.yAt(fromMs))];
    return !covers(area, [lon, lat, lon, lat]);
  });
}
