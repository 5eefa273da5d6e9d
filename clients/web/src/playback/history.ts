import type { Bbox } from '../geo/mercator';
import { dateText } from '../geo/units';
import { bboxParameter } from '../picture/coverage';
import type { History, RecordedTrack } from '../server/shapes';
import { Recording } from './recording';

/** The step is chosen to give about this many positions. Loading stops at three times as many. */
const WANTED_POSITIONS = 300_000;
const FINEST_STEP_MS = 2000;

export interface Period {
  fromMs: number;
  toMs: number;
}

/** A recording's period runs from its first position. */
export interface Summary extends Period {
  tracks: number;
  stepMs: number;
  keptFromMs: number;
  /** What was asked for but did not fit. */
  rest?: Period;
}

/** Fetches the kept part of a period, as finely as the number of tracks expected allows. */
export async function fetchRecording(
  ask: (query: string) => Promise<History>,
  area: Bbox,
  period: Period,
  expectedTracks: number,
) {
  const box = bboxParameter(area);
  const { oldest, newest } = await ask(`${box}&from=0&to=0`);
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
      const { points = [], identities = [], emergencies, before } = byId.get(track.track) ?? { before: track.before };
      const lastMs = points.at(-1)?.[0] ?? -Infinity;
      byId.set(track.track, {
        ...track,
        before,
        points: points.concat(track.points.filter(([time]) => time > lastMs)),
        identities: track.identities && identities.concat(track.identities),
        emergencies: emergencies?.concat(track.emergencies ?? []) ?? track.emergencies,
      });
      positions += track.points.length;
    }
    next = part.next;
  }

  const tracks = [...byId.values()].filter(({ points, before }) => points.length > 0 || before);
  const endMs = next ?? toMs;
  const summary: Summary = {
    tracks: tracks.length,
    fromMs: tracks.reduce(
      (first, { points, before }) => Math.min(first, before ? fromMs : (points[0]?.[0] ?? first)),
      endMs,
    ),
    toMs: endMs,
    stepMs,
    keptFromMs: oldest,
    rest: next === undefined ? undefined : { fromMs: next, toMs },
  };
  return { recording: new Recording(tracks, stepMs), summary };
}
