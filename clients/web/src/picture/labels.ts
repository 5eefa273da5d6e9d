/** Places labels so that they cover neither each other nor a symbol. */
import { altitudeText, durationText, speedText } from '../geo/units';
import { speedMps, titleOf, UNDER_WAY_MPS, type Track } from './track';

const LABEL_LINE_PX = 13;
/** Labels are set in a fixed-width font. */
const CHARACTER_PX = 6.65;
const MAX_TITLE_CHARACTERS = 22;
const MAX_LABELS = 120;
const CELL_PX = 6;
const SELECTED_GAP_PX = 24;
/** A younger position is as fresh as its sensors allow, so its age would be noise. */
const NOTABLE_AGE_MS = 10_000;
const DIRECTIONS = { right: [1, 0], left: [-1, 0], above: [0, -1], below: [0, 1] } as const;
type Side = keyof typeof DIRECTIONS;
const SIDES = Object.keys(DIRECTIONS) as Side[];

export interface OnScreen {
  track: Track;
  xPx: number;
  yPx: number;
}

export interface Label {
  text: string;
  side: Side;
  /** From the symbol to the label's top left corner. */
  offsetPx: [number, number];
  sizePx: [number, number];
}

export function labelText(track: Track, nowMs: number): string {
  const facts = [
    speedMps(track) >= UNDER_WAY_MPS && speedText(speedMps(track)),
    !Number.isNaN(track.altM) && track.kind !== 'vessel' && altitudeText(track.altM),
    nowMs - track.timeMs >= NOTABLE_AGE_MS && `${durationText(nowMs - track.timeMs)} old`,
  ].filter(Boolean);
  const mark = track.state === 'unconfirmed' ? '? ' : '';
  const title = (mark + titleOf(track)).replace(/\s+/g, ' ').slice(0, MAX_TITLE_CHARACTERS);
  return facts.length ? `${title}\n${facts.join(' ')}` : title;
}

function sizeOf(text: string): [number, number] {
  const lines = text.split('\n');
  const columns = lines.map((line) => line.replace(/[\u2e80-\ud7ff\uff00-\uffef]/g, '..').length);
  return [Math.max(...columns) * CHARACTER_PX, lines.length * LABEL_LINE_PX];
}

/** Which parts of the screen are taken. */
class Occupancy {
  private readonly columns: number;
  private readonly taken: Uint8Array;

  constructor(
    private readonly widthPx: number,
    private readonly heightPx: number,
  ) {
    this.columns = Math.floor(widthPx / CELL_PX) + 1;
    this.taken = new Uint8Array(this.columns * (Math.floor(heightPx / CELL_PX) + 1));
  }

  isFree(left: number, top: number, width: number, height: number): boolean {
    if (left < 0 || top < 0 || left + width > this.widthPx || top + height > this.heightPx) return false;
    return this.everyCell(left, top, width, height, (cell) => this.taken[cell] === 0);
  }

  take(left: number, top: number, width: number, height: number): void {
    this.everyCell(left, top, width, height, (cell) => Boolean((this.taken[cell] = 1)));
  }

  private everyCell(left: number, top: number, width: number, height: number, test: (cell: number) => boolean) {
    const lastColumn = Math.min(left + width, this.widthPx) / CELL_PX;
    const lastRow = Math.min(top + height, this.heightPx) / CELL_PX;
    for (let row = Math.max(0, Math.floor(top / CELL_PX)); row <= lastRow; row++) {
      for (let column = Math.max(0, Math.floor(left / CELL_PX)); column <= lastColumn; column++) {
        if (!test(row * this.columns + column)) return false;
      }
    }
    return true;
  }
}

export interface LabelSpace {
  widthPx: number;
  heightPx: number;
  symbolPx: number;
  selectedId: string;
  nowMs: number;
}

/** Remembers the last layout, so that a label stays where it is for as long as it fits. */
export class LabelLayout {
  private sides = new Map<string, Side>();

  /** The selected track is always labelled; then come those labelled before, then those with a name. */
  place<T extends OnScreen>(symbols: readonly T[], space: LabelSpace): Map<T, Label> {
    const occupancy = new Occupancy(space.widthPx, space.heightPx);
    const inkPx = space.symbolPx / 2;
    const byPriority: [T[], T[], T[], T[]] = [[], [], [], []];
    for (const symbol of symbols) {
      const { id, name, state } = symbol.track;
      if (state === 'plot') continue;
      const takenPx = id === space.selectedId ? SELECTED_GAP_PX * 1.5 : inkPx;
      occupancy.take(symbol.xPx - takenPx / 2, symbol.yPx - takenPx / 2, takenPx, takenPx);
      byPriority[id === space.selectedId ? 0 : this.sides.has(id) ? 1 : name ? 2 : 3].push(symbol);
    }
    const labels = new Map<T, Label>();
    const sides = new Map<string, Side>();
    const gapPx = inkPx * 0.7 + CELL_PX + 1;
    for (const symbol of byPriority.flat()) {
      if (labels.size === MAX_LABELS) break;
      const { track, xPx, yPx } = symbol;
      const selected = track.id === space.selectedId;
      const offsetOf = (side: Side, [width, height]: [number, number]): [number, number] => {
        const [dx, dy] = DIRECTIONS[side];
        const gap = selected ? SELECTED_GAP_PX : gapPx;
        return [dx * (gap + width / 2) - width / 2, dy * (gap + height / 2) - height / 2];
      };
      const fits = (side: Side, size: [number, number]) => {
        const [dx, dy] = offsetOf(side, size);
        return selected || occupancy.isFree(xPx + dx, yPx + dy, size[0], size[1]);
      };
      // In a crowd most symbols have no room for any label, and wording one for each would be the main cost.
      const roomy = [this.sides.get(track.id) ?? 'right', ...SIDES].filter((side) => fits(side, [30, LABEL_LINE_PX]));
      if (roomy.length === 0) continue;
      const text = labelText(track, space.nowMs);
      const sizePx = sizeOf(text);
      const side = roomy.find((candidate) => fits(candidate, sizePx));
      if (side === undefined) continue;
      const offsetPx = offsetOf(side, sizePx);
      occupancy.take(xPx + offsetPx[0], yPx + offsetPx[1], ...sizePx);
      labels.set(symbol, { text, side, offsetPx, sizePx });
      sides.set(track.id, side);
    }
    this.sides = sides;
    return labels;
  }
}
