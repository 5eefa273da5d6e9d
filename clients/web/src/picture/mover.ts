import { shortWay, unitsPerMetre, xOf, yOf } from '../geo/mercator';
import type { Track } from './track';

/** A symbol is carried along its course for this long after its last report, and then waits. */
const RECKON_MS = 30_000;
/** A symbol glides to a corrected position over this time. */
export const GLIDE_MS = 600;

/** A track as a point that moves over the map between its updates, in Mercator units. */
export class Mover {
  unitsPerMetre = 0;
  /** Units per second. */
  vx = 0;
  vy = 0;
  /** When dead reckoning ends. */
  stopsAtMs = 0;
  private x = 0;
  private y = 0;
  private glideX = 0;
  private glideY = 0;
  private glideEndsAtMs = 0;

  constructor(public track: Track) {
    this.place(track);
  }

  /** Takes a newer state, gliding from where the symbol now stands. */
  update(track: Track, nowMs: number): void {
    const shownX = this.xAt(nowMs) + this.glideXAt(nowMs);
    const shownY = this.yAt(nowMs) + this.glideYAt(nowMs);
    this.place(track);
    this.glideX = shortWay(shownX - this.xAt(nowMs));
    this.glideY = shownY - this.yAt(nowMs);
    this.glideEndsAtMs = nowMs + GLIDE_MS;
  }

  /** Moves to where the object is known to have been next, in place of dead reckoning. */
  headFor(lon: number, lat: number, arrivesAtMs: number): void {
    const seconds = (arrivesAtMs - this.track.timeMs) / 1000;
    this.vx = shortWay(xOf(lon) - this.x) / seconds;
    this.vy = (yOf(lat) - this.y) / seconds;
    this.stopsAtMs = arrivesAtMs;
  }

  xAt(timeMs: number): number {
    return this.x + this.vx * this.reckonedS(timeMs);
  }

  yAt(timeMs: number): number {
    return this.y + this.vy * this.reckonedS(timeMs);
  }

  /** What is left of the glide, as an offset from the reckoned position. */
  glideXAt(timeMs: number): number {
    return this.glideX * this.glideShare(timeMs);
  }

  glideYAt(timeMs: number): number {
    return this.glideY * this.glideShare(timeMs);
  }

  private place(track: Track): void {
    this.track = track;
    this.x = xOf(track.lon);
    this.y = yOf(track.lat);
    this.unitsPerMetre = unitsPerMetre(track.lat);
    this.vx = track.eastMps * this.unitsPerMetre;
    this.vy = -track.northMps * this.unitsPerMetre;
    this.stopsAtMs = track.timeMs + RECKON_MS;
  }

  private reckonedS(timeMs: number): number {
    return Math.max(0, Math.min(timeMs, this.stopsAtMs) - this.track.timeMs) / 1000;
  }

  private glideShare(timeMs: number): number {
    return Math.max(0, Math.min(1, (this.glideEndsAtMs - timeMs) / GLIDE_MS));
  }
}
