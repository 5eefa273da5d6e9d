import type { LonLat } from '../geo/mercator';
import { Mover } from '../picture/mover';
import type { RecordedTrack } from '../server/shapes';
import { trackOf } from '../server/updates';

/** Ships at anchor report every three minutes. Over a longer gap nobody knows where the object was. */
const LONGEST_GAP_MS = 200_000;

/** An area's past, which can be shown at any moment of its period. */
export class Recording {
  constructor(
    readonly tracks: RecordedTrack[],
    private readonly stepMs: number,
  ) {}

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

export const NO_RECORDING = new Recording([], 0);
