import type { RecordedTrack } from '../server/shapes';
import { inOrder } from './recording';

/** A track with the positions that an export of an area and a period holds. There is at least one. */
export interface Excerpt extends Omit<RecordedTrack, 'shown' | 'waits' | 'unconfirmed_during' | 'before' | 'after'> {
  /** It made no report there in the period, and its first position is from before. */
  beforePeriod: boolean;
  /** The times of the positions that lie beyond the area or the period, at the far end of a leg. */
  farEnds?: Set<number>;
}

/** From the history of just that area and period. A leg across the area's edge brings the positions at both its ends. */
export function excerptOf(recorded: RecordedTrack): Excerpt {
  const { track, into, kind, identity, name, callsign, former_names, emergencies, crossings, present } = recorded;
  const { before, points } = recorded;
  const stoodAt = before && points.length === 0 && recorded.shown.length > 0;
  const own = stoodAt ? [before] : points;
  const ends = crossings?.flatMap((crossing) => crossing.points) ?? [];
  const farEnds = new Set(ends.map(([time]) => time));
  for (const [time] of own) farEnds.delete(time);
  const named = identity === undefined ? [] : [...farEnds].map((time) => ({ identity, from: time, to: time }));
  return {
    ...{ track, into, kind, identity, name, callsign, former_names, emergencies, crossings, present, farEnds },
    identities: recorded.identities?.concat(named),
    points: inOrder([...ends, ...own]),
    beforePeriod: Boolean(stoodAt),
  };
}
