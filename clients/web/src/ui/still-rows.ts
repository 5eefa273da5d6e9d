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

/** Adds the tracks that have no row yet, at the end, so that no row moves. */
export function extended(rows: readonly Row[], tracks: readonly Track[]): Row[] {
  const listed = new Set(rows.map(({ track }) => track.id));
  return [...rows, ...tracks.filter(({ id }) => !listed.has(id)).map((track) => ({ track, gone: false }))];
}
