/** Turns tracks into what the graphics card draws, so that the page's own thread never loops over them. */
import { shortWay, unitsPerMetre, worldPx, xOf, yOf, type Camera, type LonLat } from '../geo/mercator';
import { symbolSize } from './crowding';
import { passes, type Filter } from './filter';
import { LabelLayout, type Label, type OnScreen } from './labels';
import type { Mover } from './mover';
import { SHAPES, shapeOf, TINTS, tintOf } from './symbols';
import { isAirborne, STATES, type Track } from './track';

/**
 * A vertex is three vec4s, in Mercator units from the camera's centre and in seconds from the scene's time:
 * (x, y, vx, vy), (glide x, glide y, seconds left to move, position error), (shape, state, tint, age).
 */
export const VERTEX_FLOATS = 12;
/** Vectors of aircraft and drones cover this share of a vessel's time. */
export const AIR_VECTOR_SHARE = 1 / 6;
const MIN_VECTOR_PX = 8;
/** In a denser crowd a label could belong to any of a dozen symbols. */
const MIN_LABELLED_PX = 6;
const VECTOR_STEPS_S = [6, 12, 30, 60];
/** Symbols this far outside the screen are drawn too, so that a pan shows no bare edge. */
const MARGIN = 0.25;

export interface Look {
  camera: Camera;
  filter: Filter;
  selectedId: string;
  labels: boolean;
  vectors: boolean;
  /** The moment of the recording to show, in place of the live picture. */
  playbackMs?: number;
}

/** A point that moves with its track: the first seven numbers of its vertex. */
export type Motion = [x: number, y: number, vx: number, vy: number, glideX: number, glideY: number, movesForS: number];

export interface Scene {
  timeMs: number;
  look: Look;
  /** The Mercator position that the vertices are measured from. */
  origin: [x: number, y: number];
  symbols: Float32Array;
  /** Two vertices for each heading vector. */
  vectors: Float32Array;
  vectorS: number;
  symbolPx: number;
  labels: (Label & { id: string; motion: Motion })[];
  selected?: { track: Track; motion: Motion };
  /** In playback, the selected track's positions so far. */
  trail?: LonLat[];
  /** Whether the tracks for this area have arrived. */
  settled?: boolean;
  shown: number;
  hiddenByFilter: number;
  /** The highest speed on screen, in Mercator units per second. */
  topSpeed: number;
}

interface Shown extends OnScreen {
  mover: Mover;
}

/** The longest step at which a vessel at 10 knots has a vector of at most 36 px. */
function vectorSeconds(camera: Camera): number {
  const fitsS = 36 / (5.14 * unitsPerMetre(camera.lat) * worldPx(camera.zoom));
  return VECTOR_STEPS_S.findLast((step) => step <= fitsS) ?? 6;
}

class Vertices {
  private floats = new Float32Array(1024 * VERTEX_FLOATS);
  private length = 0;

  /** Adds a track's vertex, moved ahead along its course. */
  add(mover: Mover, dx: number, dy: number, timeMs: number, aheadS: number): void {
    if (this.length === this.floats.length) {
      const grown = new Float32Array(this.length * 2);
      grown.set(this.floats);
      this.floats = grown;
    }
    const { floats, length: at } = this;
    const { track } = mover;
    floats[at] = dx + mover.vx * aheadS;
    floats[at + 1] = dy + mover.vy * aheadS;
    floats[at + 2] = mover.vx;
    floats[at + 3] = mover.vy;
    floats[at + 4] = mover.glideXAt(timeMs);
    floats[at + 5] = mover.glideYAt(timeMs);
    floats[at + 6] = movesForS(mover, timeMs);
    floats[at + 7] = track.errM * mover.unitsPerMetre || 0;
    floats[at + 8] = SHAPES.indexOf(shapeOf(track));
    floats[at + 9] = STATES.indexOf(track.state);
    floats[at + 10] = TINTS.indexOf(tintOf(track));
    floats[at + 11] = (timeMs - track.timeMs) / 1000;
    this.length += VERTEX_FLOATS;
  }

  /** Hands over a copy and starts again. */
  drain(): Float32Array {
    const copy = this.floats.slice(0, this.length);
    this.length = 0;
    return copy;
  }
}

const movesForS = (mover: Mover, timeMs: number) => Math.max(0, mover.stopsAtMs - timeMs) / 1000;

export class SceneBuilder {
  /** The symbols of the last scene that lie on the screen. */
  shown: Shown[] = [];
  private symbolPx = 0;
  private readonly symbols = new Vertices();
  private readonly vectors = new Vertices();
  private readonly layout = new LabelLayout();

  build(movers: Iterable<Mover>, look: Look, timeMs: number, selected?: Mover): Scene {
    const { camera, filter } = look;
    const origin: [number, number] = [xOf(camera.lon), yOf(camera.lat)];
    const scale = worldPx(camera.zoom);
    const halfWidth = camera.widthPx / 2 / scale;
    const halfHeight = camera.heightPx / 2 / scale;
    const vectorS = vectorSeconds(camera);
    const shortestVector = Math.max(MIN_VECTOR_PX, this.symbolPx * 0.6) / scale;
    const shown: Shown[] = [];
    let hiddenByFilter = 0;
    let plots = 0;
    let topSpeed = 0;
    for (const mover of movers) {
      const dx = shortWay(mover.xAt(timeMs) - origin[0]);
      const dy = mover.yAt(timeMs) - origin[1];
      const outward = Math.max(Math.abs(dx) / halfWidth, Math.abs(dy) / halfHeight);
      if (outward > 1 + 2 * MARGIN) continue;
      const { track } = mover;
      const plot = track.state === 'plot';
      if (mover !== selected && !passes(filter, track)) {
        if (outward <= 1 && !plot) hiddenByFilter++;
        continue;
      }
      this.symbols.add(mover, dx, dy, timeMs, 0);
      const speed = Math.sqrt(mover.vx ** 2 + mover.vy ** 2);
      const aheadS = isAirborne(track) ? vectorS * AIR_VECTOR_SHARE : vectorS;
      if (look.vectors && !plot && track.state !== 'stale' && speed * aheadS > shortestVector) {
        this.vectors.add(mover, dx, dy, timeMs, 0);
        this.vectors.add(mover, dx, dy, timeMs, aheadS);
      }
      if (outward > 1) continue;
      shown.push({ track, mover, xPx: (dx + halfWidth) * scale, yPx: (dy + halfHeight) * scale });
      topSpeed = Math.max(topSpeed, speed);
      if (plot) plots++;
    }
    this.shown = shown;
    const symbolPx = (this.symbolPx = symbolSize(shown, camera.widthPx, this.symbolPx));

    const motionOf = (mover: Mover): Motion => [
      shortWay(mover.xAt(timeMs) - origin[0]),
      mover.yAt(timeMs) - origin[1],
      mover.vx,
      mover.vy,
      mover.glideXAt(timeMs),
      mover.glideYAt(timeMs),
      movesForS(mover, timeMs),
    ];
    const space = { ...camera, symbolPx, selectedId: selected?.track.id ?? '', nowMs: timeMs };
    const labelled =
      look.labels && symbolPx >= MIN_LABELLED_PX ? shown : shown.filter(({ mover }) => mover === selected);
    const labels = [...this.layout.place(labelled, space)];
    return {
      timeMs,
      look,
      origin,
      symbols: this.symbols.drain(),
      vectors: this.vectors.drain(),
      vectorS,
      symbolPx,
      labels: labels.map(([{ mover }, label]) => ({ ...label, id: mover.track.id, motion: motionOf(mover) })),
      selected: selected && { track: selected.track, motion: motionOf(selected) },
      shown: shown.length - plots,
      hiddenByFilter,
      topSpeed,
    };
  }

  /** The nearest symbol to a place. */
  nearest([lon, lat]: LonLat, withinUnits: number, timeMs: number): Track | undefined {
    const x = xOf(lon);
    const y = yOf(lat);
    let best: Mover | undefined;
    let bestSquared = withinUnits ** 2;
    for (const { mover } of this.shown) {
      const squared = shortWay(mover.xAt(timeMs) - x) ** 2 + (mover.yAt(timeMs) - y) ** 2;
      if (squared < bestSquared) [best, bestSquared] = [mover, squared];
    }
    return best?.track;
  }
}
