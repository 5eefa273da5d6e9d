import { latOf, lonOf, type LonLat } from '../geo/mercator';
import { Mover } from '../picture/mover';
import type { Track } from '../picture/track';
import type { RecordedTrack, Span, TrailPoint } from '../server/shapes';
import { trackOf } from '../server/updates';

export const spanAt = <T extends Span>(spans: T[] | undefined, timeMs: number) =>
  spans?.find(({ from, to }) => from <= timeMs && timeMs <= to);

/** The identity that a track had at one of its positions, with the names only if they go with it. */
export function namesAt(track: Omit<RecordedTrack, 'shown'>, timeMs: number) {
  const { identities, identity, former_names } = track;
  const { name, callsign } = former_names?.find(({ to }) => timeMs <= to) ?? track;
  const then = identities ? spanAt(identities, timeMs)?.identity : identity;
  return then === identity ? { identity, name, callsign } : { identity: then, name: undefined, callsign: undefined };
}

/** When a track was in the area that was asked for. The cluster alone decides that, for every screen and file. */
export const presenceOf = ({ present, shown, crossings = [] }: RecordedTrack): Span[] =>
  present ?? [...shown, ...crossings];

/** In order of time, each once. Of two at one time, the later in the list stands. */
export const inOrder = (points: (TrailPoint | undefined)[]): TrailPoint[] =>
  [...new Map(points.flatMap((point) => (point ? [[point[0], point]] : []))).values()].sort(
    ([one], [other]) => one - other,
  );

/** With the far ends of its legs, which may lie outside the area and the period. */
function withWay(recorded: RecordedTrack) {
  const { points, before, after, exits = [], crossings = [] } = recorded;
  const ends = [...exits, ...crossings.flatMap((crossing) => crossing.points)];
  const own = new Set([before, ...points, after]);
  const way = inOrder([...ends, ...own]);
  return { recorded, way, outside: new Set(way.filter((point) => !own.has(point))), present: presenceOf(recorded) };
}

/** An area's past, which can be shown at any moment of its period. */
export class Recording {
  private readonly ways: ReturnType<typeof withWay>[];

  constructor(
    readonly tracks: RecordedTrack[],
    private readonly frozen: Span[] = [],
  ) {
    this.ways = tracks.map(withWay);
  }

  /** The tracks that were there then, each on its way from one of its positions to the next, or waiting at its last. */
  moversAt(timeMs: number): Mover[] {
    const frozen = spanAt(this.frozen, timeMs);
    return this.ways.flatMap(({ recorded, way, outside, present }) => {
      if (!spanAt(present, Math.floor(timeMs))) return [];
      const index = Math.max(
        0,
        way.findLastIndex(([time]) => time <= timeMs),
      );
      const [point, next] = [way[index], way[index + 1]];
      if (!point) return [];
      const [time, lat, lon, speed_mps, course_deg, alt] = point;
      const emergency = spanAt(recorded.emergencies, timeMs)?.emergency;
      const state = { time, lat, lon, speed_mps, course_deg, alt_m: alt ?? undefined, emergency };
      const names = namesAt(outside.has(point) ? { ...recorded, identities: undefined } : recorded, time);
      const { track: id, kind } = recorded;
      const track = trackOf({ track: id, kind, ...names, ...state, version: 0, status: 'live' });
      if (!track) return [];
      // Other water may have been updated meanwhile, and reports that waited may have filled in a part.
      if (frozen && time < frozen.from) track.state = 'stale';
      else if (spanAt(recorded.unconfirmed_during, timeMs)) track.state = 'unconfirmed';
      const mover = new Mover(track);
      if (next && !spanAt(recorded.waits, Math.floor(timeMs))) mover.headFor(next[2], next[1], next[0]);
      else mover.stopsAtMs = time;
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
      each.track === id || each.identity === identity ? presenceOf(each).map(({ from }) => from) : [],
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

export const NO_RECORDING = new Recording([]);
