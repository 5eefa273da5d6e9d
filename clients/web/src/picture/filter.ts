import { KNOT_MPS } from '../geo/units';
import { KINDS, lacksTransponder, speedMps, type Kind, type Track } from './track';

export interface Filter {
  kinds: readonly Kind[];
  minKnots: number;
  maxKnots: number;
  noTransponderOnly: boolean;
  plots: boolean;
}

export const NO_FILTER: Filter = {
  kinds: KINDS,
  minKnots: 0,
  maxKnots: Infinity,
  noTransponderOnly: false,
  plots: false,
};

export function passes(filter: Filter, track: Track): boolean {
  if (track.inDistress) return true;
  if (track.state === 'plot') return filter.plots;
  const knots = speedMps(track) / KNOT_MPS;
  return (
    filter.kinds.includes(track.kind) &&
    knots >= filter.minKnots &&
    knots <= filter.maxKnots &&
    (!filter.noTransponderOnly || lacksTransponder(track))
  );
}
