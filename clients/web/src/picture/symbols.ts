/** The chart's symbols. The map, the list and the legend all draw from here. */
import { lacksTransponder, speedMps, UNDER_WAY_MPS, type Track } from './track';

/** SVG paths that point north and fit within 10 units of the origin. */
export const OUTLINES = {
  vessel: 'M0-9.5 4.4-2.5V8H-4.4V-2.5Z',
  moored: 'M0-5.2A5.2 5.2 0 1 0 0 5.2 5.2 5.2 0 1 0 0-5.2Z',
  aircraft: 'M0-9 7.4 6.4 0 2.6-7.4 6.4Z',
  drone: 'M0-8 2.6-2.6 8 0 2.6 2.6 0 8-2.6 2.6-8 0-2.6-2.6Z',
  unknown: 'M-4.8-4.8H4.8V4.8H-4.8Z',
  distress: 'M0-9.5A9.5 9.5 0 1 0 0 9.5 9.5 9.5 0 1 0 0-9.5ZM-6.7-6.7 6.7 6.7M6.7-6.7-6.7 6.7',
  plot: 'M-4 0H4M0-4V4',
};
export type Shape = keyof typeof OUTLINES;
export const SHAPES = Object.keys(OUTLINES) as Shape[];

/** Live symbols are solid, coasting ones hollow, and stale ones hollow and struck out with this. */
export const STRIKE = 'M-7-7 7 7M7-7-7 7';

/** An unconfirmed one is hollow, with its outline in dashes and gaps of these lengths. */
export const DASHES = [2.4, 3.4];

export const TINTS = ['vessel', 'aircraft', 'drone', 'silent', 'conflict', 'faded', 'alarm'] as const;
export type Tint = (typeof TINTS)[number];

export function shapeOf(track: Track): Shape {
  if (track.inDistress) return 'distress';
  if (track.state === 'plot') return 'plot';
  return track.kind === 'vessel' && speedMps(track) < UNDER_WAY_MPS ? 'moored' : track.kind;
}

export const isSolid = (shape: Shape, state: Track['state']) => state === 'live' && shape !== 'distress';

export function tintOf(track: Track): Tint {
  if (track.inDistress) return 'alarm';
  if (track.state !== 'live' && track.state !== 'coasting') return 'faded';
  if (track.identityConflict) return 'conflict';
  if (lacksTransponder(track)) return 'silent';
  return track.kind === 'unknown' ? 'vessel' : track.kind;
}
