import type { LonLat } from '../geo/mercator';
import { Mover } from '../picture/mover';
import type { Track } from '../picture/track';
import type { RecordedTrack } from '../server/shapes';
import { trackOf } from '../server/updates';

/** Over a longer gap nobody knows where the object was. */
const LONGEST_GAP_MS = 200_000;
/** A ship at anchor that says who it is stays on the live screen for this long without a report. */
const LONGEST_GAP_AT_ANCHOR_MS = 600_000;
const ANCHORED_MPS = 1;

/** The identity that a track had at one of its positions, with the names only if they go with it. */
export function namesAt({ identities, identity, name, callsign }: RecordedTrack, timeMs: number) {
  const then = identities ? identities.find(({ from, to }) => from <= timeMs && timeMs <= to)?.identity : identity;
  return then === identity ? { identity, name, callsign } : { identity: then, name: undefined, callsign: undefined };
}

export const emergencyAt = ({ emergencies }: RecordedTrack, timeMs: number) =>
  emergencies?.find(({ from, to }) => from <= timeMs && timeMs <= to)?.emergency;

/** Its positions in the period. A ship that made no report in it was shown at its last one before. */
export const positionsOf = ({ points, before }: RecordedTrack) => (points.length === 0 && before ? [before] : points);

/** An area's past, which can be shown at any moment of its period. */
export class Recording {
  constructor(
    readonly tracks: RecordedTrack[],
    private readonly stepMs: number,
  ) {}

  /** Each track between two of its positions. After its last, it stays for one step, or on if it was still shown. */
  moversAt(timeMs: number): Mover[] {
    return this.tracks.flatMap((recorded) => {
      const { points, before, after, status, unconfirmed, track: id, kind } = recorded;
      const index = points.findLastIndex(([time]) => time <= timeMs);
      const point = points[index] ?? before;
      if (!point) return [];
      const [time, lat, lon, speed_mps, course_deg, alt] = point;
      const names = namesAt(recorded, time);
      const anchored = names.identity !== undefined && speed_mps < ANCHORED_MPS;
      const gapMs = 2 * this.stepMs + (anchored ? LONGEST_GAP_AT_ANCHOR_MS : LONGEST_GAP_MS);
      const [nextTime = Infinity, nextLat = lat, nextLon = lon] = points[index + 1] ?? after ?? [];
      const continues = nextTime - time <= gapMs;
      const stays = nextTime === Infinity && (status === 'live' || unconfirmed === true);
      if (!continues && timeMs - time > (stays ? gapMs : this.stepMs)) return [];
      const state = {
        time,
        lat,
        lon,
        speed_mps,
        course_deg,
        alt_m: alt ?? undefined,
        emergency: emergencyAt(recorded, time),
      };
      const track = trackOf({ track: id, kind, ...names, ...state, version: 0, status: 'live' });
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

  /** Where an object is at a moment, or else where and when it first appears. */
  locate(id: string, identity: string, timeMs: number): Track | undefined {
    const isIt = (track: Track) => track.id === id || (identity !== '' && track.identity === identity);
    const moments = this.tracks.flatMap((each) =>
      each.track === id || each.identity === identity ? (each.points[0]?.[0] ?? []) : [],
    );
    for (const momentMs of [timeMs, ...moments]) {
      const found = this.moversAt(momentMs).find(({ track }) => isIt(track));
      if (found) return { ...found.track, timeMs: momentMs };
    }
    return undefined;
  }

  trailOf(id: string, untilMs: number): LonLat[] {
    return (this.find(id)?.points ?? []).filter(([time]) => time <= untilMs).map(([, lat, lon]) => [lon, lat]);
  }

  private find(id: string): RecordedTrack | undefined {
    return this.tracks.find(({ track }) => track === id);
  }
}

export const NO_RECORDING = new Recording([], 0);
