import type { Track } from '../picture/track';
import type { History, TrackRecord } from '../server/shapes';
import type { Period } from './history';
import { Recording } from './recording';

export type Sighting = Pick<Track, 'id' | 'timeMs' | 'lat' | 'lon'>;

/** Enough to bring an object onto the screen, and few enough for one reply. */
const MOST_POSITIONS = 5000;

/** Where in the world an object was at a moment of a period, or else where and when it first appears. */
export async function fetchSighting(
  read: (path: string) => Promise<unknown>,
  { id, identity }: Track,
  { fromMs, toMs }: Period,
  momentMs: number,
): Promise<Sighting | undefined> {
  const span = `from=${fromMs}&to=${toMs}`;
  if (identity === '') {
    const { trail } = (await read(`/v1/tracks/${id}?${span}`)) as TrackRecord;
    const point = trail.findLast(([time]) => time <= momentMs) ?? trail[0];
    return point && { id, timeMs: Math.max(fromMs, point[0]), lat: point[1], lon: point[2] };
  }
  const stepMs = Math.ceil((toMs - fromMs) / MOST_POSITIONS);
  const query = `identity=${encodeURIComponent(identity)}&${span}&step_ms=${stepMs}`;
  const { tracks } = (await read(`/v1/history?${query}`)) as History;
  return new Recording(tracks).locate(id, identity, momentMs);
}
