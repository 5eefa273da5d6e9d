import type { OnScreen } from './labels';

const SMALLEST_PX = 3;
const LARGEST_PX = 24;
const PATCH_PX = 64;
/** Symbols keep their size through smaller changes than this, so that they do not breathe. */
const TOLERANCE = 0.12;

/** The width of a symbol's box: as large as the room between neighbours allows. */
export function symbolSize(symbols: readonly OnScreen[], widthPx: number, previousPx: number): number {
  const columns = Math.floor(widthPx / PATCH_PX) + 1;
  const patches = new Set<number>();
  for (const { xPx, yPx } of symbols) patches.add(Math.floor(yPx / PATCH_PX) * columns + Math.floor(xPx / PATCH_PX));
  const roomPx = PATCH_PX * Math.sqrt((patches.size + 1) / (symbols.length + 1));
  const wantedPx = Math.max(SMALLEST_PX, Math.min(LARGEST_PX, 1.5 + 0.7 * roomPx));
  return Math.abs(wantedPx / previousPx - 1) < TOLERANCE ? previousPx : wantedPx;
}
