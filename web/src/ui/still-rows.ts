import type { Track } from '../picture/track';

export interface Row {
  track: Track;
  /** It has left the screen, the filter or the picture, and keeps its place with its last figures. */
  gone: boolean;
}

/** The same rows in the same order, with new figures. */
export function refreshed(rows: readonly Row[], current: readonly Track[]): Row[] {
  const byId = new Map(current.map((track) => [track.id, track]));
  return rows.map(({ track }) => ({ track: byId.get(track.id) ?? track, gone: !byId.has(track.id) }));
}
