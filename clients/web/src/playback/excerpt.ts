import { covers, type Bbox } from '../geo/mercator';
import type { RecordedTrack, TrailPoint } from '../server/shapes';

/** A track with the positions that an export of an area and a period holds. There is at least one. */
export interface Excerpt extends RecordedTrack {
  /** It made no report in the period, and was shown at its last position before. */
  beforePeriod: boolean;
}

export function excerptOf(tracks: RecordedTrack[], area: Bbox, fromMs: number): Excerpt[] {
  const isInside = ([, lat, lon]: TrailPoint) => covers(area, [lon, lat, lon, lat]);
  return tracks.flatMap((track) => {
    const inside = track.points.filter(isInside);
    const points = inside.length === 0 && track.before ? [track.before].filter(isInside) : inside;
    return points[0]
      ? { ...track, before: undefined, after: undefined, points, beforePeriod: points[0][0] < fromMs }
      : [];
  });
}
