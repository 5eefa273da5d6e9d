import { latOf, lonOf, type LonLat } from '../geo/mercator';
import { Mover } from '../picture/mover';
import type { Track } from '../picture/track';
import type { RecordedTrack, Span } from '../server/shapes';
import { trackOf } from '../server/updates';

/** Over a longer gap nobody knows how the object moved, so it waits where it was last seen. */
const LONGEST_GAP_MS = 380_000;

export const spanAt = <T extends Span>(spans: T[] | undefined, timeMs: number) =>
  spans?.find(({ from, to }) => from <= timeMs && timeMs <= to);

/** The identity that a track had at one of its positions, with the names only if they go with it. */
export function namesAt(track: Omit<RecordedTrack, 'shown'>, timeMs: number) {
  const { identities, identity, former_names } = track;
  const { name, callsign } = former_names?.find(({ to }) => timeMs <= to) ?? track;
  const then = identities ? spanAt(identities, timeMs)?.identity : identity;
  return then === identity ? { identity, name, callsign } : { identity: then, name: undefined, callsign: undefined };
}

/** A track that is in the area between two reports from outside it, with just those two. */
function passingAt(recorded: RecordedTrack, timeMs: number): RecordedTrack | undefined {
  const crossing = spanAt(recorded.crossings, timeMs);
  if (!crossing || spanAt(recorded.shown, timeMs)) return undefined;
  const { from, to, points } = crossing;
  return { ...recorded, points, identities: undefined, shown: [{ from, to: points.at(-1)?.[0] ?? to }] };
}

/** An area's past, which can be shown at any moment of its period. */
export class Recording {
  constructor(
    readonly tracks: RecordedTrack[],
    private readonly stepMs: number,
    private readonly endMs: number,
    private readonly frozen: Span[] = [],
  ) {}

  /** The tracks that the screens showed then, each on its way from one of its positions to the next. */
  moversAt(timeMs: number): Mover[] {
    const frozen = spanAt(this.frozen, timeMs);
    return this.tracks.flatMap((whole) => {
      const recorded = passingAt(whole, timeMs) ?? whole;
      const { points, before, after, track: id, kind } = recorded;
      const shown = spanAt(recorded.shown, timeMs);
      const index = points.findLastIndex(([time]) => time <= timeMs);
      const point = points[index] ?? before ?? points[0];
      if (!shown || !point) return [];
      const [time, lat, lon, speed_mps, course_deg, alt] = point;
      const emergency = spanAt(recorded.emergencies, timeMs)?.emergency;
      const state = { time, lat, lon, speed_mps, course_deg, alt_m: alt ?? undefined, emergency };
      const track = trackOf({ track: id, kind, ...namesAt(recorded, time), ...state, version: 0, status: 'live' });
      if (!track) return [];
      // Other water may have been updated meanwhile, and reports that waited may have filled in a part.
      if (frozen && time < frozen.from) track.state = 'stale';
      else if (spanAt(recorded.unconfirmed_during, timeMs)) track.state = 'unconfirmed';
      const mover = new Mover(track);
      const next = points[index + 1] ?? after;
      const exit = recorded.exits?.find(([left]) => time < left && left < (next?.[0] ?? Infinity));
      const [nextTime = Infinity, nextLat = lat, nextLon = lon] = exit ?? next ?? [];
      const staysShown = exit !== undefined || nextTime <= shown.to || shown.to >= this.endMs;
      const isNear = time < nextTime && nextTime - time <= 2 * this.stepMs + LONGEST_GAP_MS;
      if (staysShown && isNear) mover.headFor(nextLon, nextLat, nextTime);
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
      each.track === id || each.identity === identity ? each.shown.map(({ from }) => from) : [],
    );
    for (const momentMs of [timeMs, ...moments]) {
      const found = this.moversAt(momentMs).find(({ track }) => isIt(track));
      if (found)
        return { ...found.track, timeMs: momentMs, lon: lonOf(found.xAt(momentMs)), lat: latOf(found.yAt(momentMs)) };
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

export const NO_RECORDING = new Recording([], 0, 0);
