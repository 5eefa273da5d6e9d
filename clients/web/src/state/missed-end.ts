/** The list of emergencies tells only of the present. History tells whether an alarm ended while the page had no news. */
import { padded } from '../geo/mercator';
import { bboxParameter } from '../picture/coverage';
import type { Emergency, History, RecordedTrack, TrackUpdate } from '../server/shapes';
import { ask } from './ask';

const TRIES = 4;
const RETRY_MS = 2000;
/** How far a casualty without an identity is looked for. */
const RANGE_M = 20_000;
/** No points are needed. */
const STEP_MS = 86_400_000;

/** Whether the track was on the screens with no alarm just after it had one. */
const calmedDown = ({ emergencies = [], shown }: RecordedTrack) =>
  emergencies.some(
    ({ to: end }) =>
      shown.some(({ from, to }) => from <= end && end < to) &&
      !emergencies.some(({ from, to }) => from <= end + 1 && end < to),
  );

async function filterOf({ identity, track }: Emergency): Promise<string> {
  if (identity !== undefined) return new URLSearchParams({ identity }).toString();
  const { lat = 0, lon = 0 } = await ask<TrackUpdate>(`/v1/tracks/${track}`);
  return bboxParameter(padded([lon, lat, lon, lat], RANGE_M));
}

/** Whether the alarm that was listed before is the one that is listed now. If no node can tell, it is taken to be new. */
export async function wentOn(before: Emergency, now: Emergency): Promise<boolean> {
  if (!now.track) return now.time === before.time;
  const period = `from=${Math.min(before.time, now.time)}&to=${now.time + RETRY_MS}&step_ms=${STEP_MS}`;
  for (let tries = 0; tries < TRIES; tries++) {
    try {
      const { newest, tracks } = await ask<History>(`/v1/history?${await filterOf(now)}&${period}`);
      const own = tracks.filter(({ track }) => track === before.track || track === now.track);
      if (own.some(calmedDown)) return false;
      if (newest >= now.time && own.some(({ emergencies }) => emergencies?.length)) return true;
    } catch {
      // It is asked again.
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
  return false;
}
