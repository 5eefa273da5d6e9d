import { padded, type Bbox } from '../geo/mercator';
import { dateText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import type { History, RecordedTrack, Span } from '../server/shapes';
import { excerptOf } from './excerpt';
import { Recording } from './recording';

/** The step is chosen to give about this many positions. Loading stops at three times as many. */
const WANTED_POSITIONS = 300_000;
const FINEST_STEP_MS = 2000;
/** A ship on the screen may be between two reports that are off it: at 30 knots, three minutes apart. */
const MARGIN_M = 3000;

export interface Period {
  fromMs: number;
  toMs: number;
}

/** A recording's period runs from when its first track is shown. */
export interface Summary extends Period {
  tracks: number;
  stepMs: number;
  keptFromMs: number;
  /** The parts of the period of which some history was lost. */
  gaps: Span[];
  /** What was asked for but did not fit. */
  rest?: Period;
}

/** Those of two pages that touch become one. */
function joined<T extends Span & { emergency?: string }>(earlier: T[] = [], later: T[] = []): T[] {
  const [last, first] = [earlier.at(-1), later[0]];
  return last && first && first.from <= last.to + 1 && first.emergency === last.emergency
    ? [...earlier.slice(0, -1), { ...last, to: first.to }, ...later.slice(1)]
    : [...earlier, ...later];
}

/** Fetches the kept part of a period, as finely as the number of tracks expected allows. */
export async function fetchRecording(
  ask: (query: string) => Promise<History>,
  area: Bbox,
  period: Period,
  expectedTracks: number,
) {
  const box = bboxParameter(padded(area, MARGIN_M));
  const kept = await ask(`${box}&from=0&to=0`);
  const { newest, gaps: [unkept, ...gaps] = [] } = kept;
  const oldest = unkept ? unkept.to + 1 : kept.oldest;
  const fromMs = Math.max(period.fromMs, oldest);
  const toMs = Math.min(period.toMs, newest);
  if (fromMs >= toMs) {
    throw new Error(`Nothing is kept for that period. History runs from ${dateText(oldest)} to ${dateText(newest)}.`);
  }
  const seconds = Math.ceil(((toMs - fromMs) * expectedTracks) / WANTED_POSITIONS / 1000);
  const stepMs = Math.max(FINEST_STEP_MS, seconds * 1000);

  const byId = new Map<string, RecordedTrack>();
  let next: number | undefined = fromMs;
  for (let positions = 0; next !== undefined && positions < 3 * WANTED_POSITIONS;) {
    const part = await ask(`${box}&from=${next}&to=${toMs}&step_ms=${stepMs}`);
    for (const track of part.tracks) {
      const {
        points = [],
        identities = [],
        former_names,
        emergencies,
        shown,
        before,
      } = byId.get(track.track) ?? { before: track.before, shown: [] };
      const lastMs = points.at(-1)?.[0] ?? -Infinity;
      byId.set(track.track, {
        ...track,
        before,
        points: points.concat(track.points.filter(([time]) => time > lastMs)),
        identities: track.identities && identities.concat(track.identities),
        former_names: former_names?.concat(track.former_names ?? []) ?? track.former_names,
        emergencies: joined(emergencies, track.emergencies),
        shown: joined(shown, track.shown),
      });
      positions += track.points.length;
    }
    next = part.next;
  }

  const tracks = [...byId.values()].filter(({ points, before }) => points.length > 0 || before);
  const endMs = next ?? toMs;
  const excerpt = excerptOf(tracks, area, fromMs);
  const summary: Summary = {
    tracks: excerpt.length,
    fromMs: excerpt.reduce((first, { shown }) => Math.min(first, shown[0]?.from ?? first), endMs),
    toMs: endMs,
    stepMs,
    keptFromMs: oldest,
    gaps: gaps.filter(({ from, to }) => from <= endMs && fromMs <= to),
    rest: next === undefined ? undefined : { fromMs: next, toMs },
  };
  return { recording: new Recording(tracks, stepMs, endMs), excerpt, summary };
}
