import { padded, type Bbox } from '../geo/mercator';
import { dateText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import type { History, RecordedTrack, Span } from '../server/shapes';
import { excerptOf } from './excerpt';
import { presenceOf, Recording } from './recording';

/** The step is chosen to give about this many positions. Loading stops at three times as many. */
const WANTED_POSITIONS = 300_000;
const FINEST_STEP_MS = 2000;
const COARSEST_STEP_MS = 86_400_000;
/** So that a trail, and the time on the slider, do not begin at the edge of a close view. */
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
  /** And those in which the picture stood still. */
  frozen: Span[];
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

type Ask = (query: string) => Promise<History>;

/** Adds a page's part of a track to what the pages before had. */
function continued(earlier: RecordedTrack | undefined, track: RecordedTrack): RecordedTrack {
  const { points = [], identities = [], former_names, crossings } = earlier ?? {};
  const lastMs = points.at(-1)?.[0] ?? -Infinity;
  const spans = (field: 'present' | 'waits' | 'unconfirmed_during') =>
    earlier?.[field] ? joined(earlier[field], track[field]) : track[field];
  return {
    ...track,
    before: (earlier ?? track).before,
    points: points.concat(track.points.filter(([time]) => time > lastMs)),
    identities: track.identities && identities.concat(track.identities),
    former_names: former_names?.concat(track.former_names ?? []) ?? track.former_names,
    crossings:
      crossings?.concat(track.crossings?.filter(({ from }) => from > (crossings.at(-1)?.to ?? 0)) ?? []) ??
      track.crossings,
    emergencies: joined(earlier?.emergencies, track.emergencies),
    shown: joined(earlier?.shown, track.shown),
    present: spans('present'),
    waits: spans('waits'),
    unconfirmed_during: spans('unconfirmed_during'),
    exits: earlier?.exits?.concat(track.exits ?? []) ?? track.exits,
  };
}

export function addPage(byId: Map<string, RecordedTrack>, page: History): void {
  for (const track of page.tracks) byId.set(track.track, continued(byId.get(track.track), track));
}

/** Fetches the kept part of a period, as finely as the number of tracks expected allows. */
async function fetchTracks(ask: Ask, area: Bbox, period: Period, expectedTracks: number) {
  const box = bboxParameter(area);
  // Any answer says what is kept. One about the period's own start needs the archive only if the period does.
  const kept = await ask(`${box}&from=${period.fromMs}&to=${period.fromMs}`);
  const { newest, gaps: [unkept, ...gaps] = [] } = kept;
  const oldest = unkept ? unkept.to + 1 : kept.oldest;
  // A hold may have kept some of a period that has expired.
  const hasExpired = period.toMs <= oldest;
  const fromMs = hasExpired ? period.fromMs : Math.max(period.fromMs, oldest);
  const toMs = Math.min(period.toMs, newest);
  const nothing = `Nothing is kept for that period. History runs from ${dateText(oldest)} to ${dateText(newest)}.`;
  if (fromMs >= toMs) throw new Error(nothing);
  const seconds = Math.ceil(((toMs - fromMs) * expectedTracks) / WANTED_POSITIONS / 1000);
  const stepMs = Math.max(FINEST_STEP_MS, seconds * 1000);

  const byId = new Map<string, RecordedTrack>();
  const frozen = new Map<number, Span>();
  let next: number | undefined = fromMs;
  for (let positions = 0; next !== undefined && positions < 3 * WANTED_POSITIONS;) {
    const part = await ask(`${box}&from=${next}&to=${toMs}&step_ms=${stepMs}`);
    addPage(byId, part);
    for (const track of part.tracks) positions += track.points.length;
    for (const span of part.frozen ?? []) frozen.set(span.from, span);
    next = part.next;
  }

  const tracks = [...byId.values()];
  if (hasExpired && !tracks.flatMap(presenceOf).some(({ from }) => from <= toMs)) throw new Error(nothing);
  const endMs = next ?? toMs;
  const summary: Summary = {
    tracks: tracks.length,
    fromMs: Math.max(
      fromMs,
      tracks.flatMap(presenceOf).reduce((first, { from }) => Math.min(first, from), endMs),
    ),
    toMs: endMs,
    stepMs,
    keptFromMs: oldest,
    gaps: gaps.filter(({ from, to }) => from <= endMs && fromMs <= to),
    frozen: [...frozen.values()],
    rest: next === undefined ? undefined : { fromMs: next, toMs },
  };
  return { tracks, summary };
}

/** For playback, with what lies around the area. */
export async function fetchRecording(ask: Ask, area: Bbox, period: Period, expectedTracks: number) {
  const { tracks, summary } = await fetchTracks(ask, padded(area, MARGIN_M), period, expectedTracks);
  return { recording: new Recording(tracks, summary.frozen), summary };
}

/** For an export. It depends on the area and the period alone, and not on what the page has loaded. */
export async function fetchExcerpt(ask: Ask, area: Bbox, period: Period) {
  const all = await ask(`${bboxParameter(area)}&from=${period.fromMs}&to=${period.toMs}&step_ms=${COARSEST_STEP_MS}`);
  const { tracks, summary } = await fetchTracks(ask, area, period, all.tracks.length);
  const excerpt = tracks
    .filter((track) => presenceOf(track).length > 0)
    .map(excerptOf)
    .filter(({ points }) => points.length > 0);
  return { excerpt: excerpt.sort((one, other) => (one.track < other.track ? -1 : 1)), summary };
}
