import type { Bbox, LonLat } from '../geo/mercator';
import { dateText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import { Mover } from '../picture/mover';
import type { History, RecordedTrack } from '../server/shapes';
import { trackOf } from '../server/updates';

/** A node cuts its reply short at about 500,000 positions. */
const WANTED_POSITIONS = 300_000;
const FINEST_STEP_MS = 2000;
/** Ships at anchor report every three minutes. Over a longer gap nobody knows where the object was. */
const LONGEST_GAP_MS = 200_000;

export interface Period {
  fromMs: number;
  toMs: number;
}

export interface Summary extends Period {
  tracks: number;
  stepMs: number;
  /** What the cluster keeps. */
  retained: Period;
  /** What was asked for but did not fit. */
  rest?: Period;
}

/** An area's past, which can be shown at any moment of its period. */
export class Recording {
  constructor(
    readonly tracks: RecordedTrack[],
    private readonly stepMs: number,
  ) {}

  /** Fetches the kept part of a period, as finely as the number of tracks expected allows. */
  static async fetch(ask: (query: string) => Promise<History>, area: Bbox, period: Period, expectedTracks: number) {
    const { oldest, newest } = await ask(`${bboxParameter(area)}&from=0&to=0`);
    if (oldest === undefined || newest === undefined) throw new Error('The cluster has no history yet.');
    const fromMs = Math.max(period.fromMs, oldest);
    const toMs = Math.min(period.toMs, newest);
    const retained = { fromMs: oldest, toMs: newest };
    if (fromMs >= toMs) {
      throw new Error(`Nothing is kept for that period. History runs from ${dateText(oldest)} to ${dateText(newest)}.`);
    }
    const seconds = Math.ceil(((toMs - fromMs) * expectedTracks) / WANTED_POSITIONS / 1000);
    const stepMs = Math.max(FINEST_STEP_MS, seconds * 1000);
    const { tracks, to, next } = await ask(`${bboxParameter(area)}&from=${fromMs}&to=${toMs}&step_ms=${stepMs}`);
    const rest = next === undefined ? undefined : { fromMs: next, toMs };
    const summary: Summary = { tracks: tracks.length, fromMs, toMs: to, stepMs, retained, rest };
    return { recording: new Recording(tracks, stepMs), summary };
  }

  /** Each track between two of its positions, or for one step after its last. */
  moversAt(timeMs: number): Mover[] {
    return this.tracks.flatMap(({ points, ...named }) => {
      const index = points.findLastIndex(([time]) => time <= timeMs);
      const point = points[index];
      if (!point) return [];
      const [time, lat, lon, speed_mps, course_deg, alt] = point;
      const [nextTime = Infinity, nextLat = lat, nextLon = lon] = points[index + 1] ?? [];
      const continues = nextTime - time <= 2 * this.stepMs + LONGEST_GAP_MS;
      if (!continues && timeMs - time > this.stepMs) return [];
      const state = { time, lat, lon, speed_mps, course_deg, alt_m: alt ?? undefined };
      const track = trackOf({ ...named, ...state, version: 0, status: 'live' });
      if (!track) return [];
      const mover = new Mover(track);
      if (continues) mover.headFor(nextLon, nextLat, nextTime);
      return [mover];
    });
  }

  /** The track that carries an id on at a moment: its own, until that is merged into another. */
  survivorOf(id: string, timeMs: number): string {
    const { into, points = [] } = this.find(id) ?? {};
    const merged = into !== undefined && points.every(([time]) => time < timeMs);
    return merged ? this.survivorOf(into, timeMs) : id;
  }

  trailOf(id: string, untilMs: number): LonLat[] {
    return (this.find(id)?.points ?? []).filter(([time]) => time <= untilMs).map(([, lat, lon]) => [lon, lat]);
  }

  private find(id: string): RecordedTrack | undefined {
    return this.tracks.find(({ track }) => track === id);
  }
}

export const NO_RECORDING = new Recording([], FINEST_STEP_MS);
