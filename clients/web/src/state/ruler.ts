/** An end of the ruler that was put on a track goes with it. */
import { computed, effect, signal } from '@preact/signals';
import type { LonLat } from '../geo/mercator';
import { closestApproach, placeAt, rangeAndBearing, type Course } from '../geo/range';
import { bearingText, durationText, rangeText } from '../geo/units';
import { speedMps, titleOf, UNDER_WAY_MPS, type Track } from '../picture/track';
import { poll } from '../server/polling';
import type { TrackRecord } from '../server/shapes';
import { trackOf } from '../server/updates';
import { engine } from './engine';
import { camera, page, playheadMs, pointer, ruler, scene, status } from './store';

/** As long as symbols move without a report. */
const RECKONED_MS = 30_000;

const followed = signal<Track[]>([]);
effect(() => {
  const ids = ruler.value?.flatMap(({ id }) => id ?? []) ?? [];
  if (ids.length > 0 && scene.value) void engine.describe(ids).then((tracks) => (followed.value = tracks));
});

/** The view has no news of an end that is off the screen. */
const offScreen = [0, 1].map((end) =>
  poll<TrackRecord>(() => {
    const id = ruler.value?.[end]?.id;
    return (
      page.value === 'live' && id !== undefined && followed.value.every((each) => each.id !== id) && `/v1/tracks/${id}`
    );
  }, 2000),
);
// A merged track's record is its survivor's.
effect(() => {
  const heirs = offScreen.map(({ value: { reply } }) => reply && (reply.into ?? reply.track));
  const marks = ruler.peek();
  if (marks?.some(({ id }, end) => id && (heirs[end] ?? id) !== id))
    ruler.value = marks.map((mark, end) => ({ ...mark, id: mark.id && (heirs[end] ?? mark.id) }));
});
const known = computed(() =>
  followed.value.concat(
    offScreen.flatMap(({ value: { reply } }) => (reply?.status === 'live' ? (trackOf(reply) ?? []) : [])),
  ),
);

function approachText(one: Course, other: Course, nowMs: number): string {
  const closest = closestApproach(one, other, nowMs);
  return closest ? `CPA ${rangeText(closest.rangeM)} in ${durationText(closest.inMs)}` : 'not closing';
}

export const measurement = computed((): { ends: LonLat[]; text: string; between?: string } => {
  const marks = ruler.value ?? [];
  if (marks.length === 0) return { ends: [], text: '' };
  const nowMs = page.value === 'playback' ? playheadMs.value : status.value.nowMs;
  const tracks = marks.map(({ id }) => known.value.find((each) => each.id === id));
  const silentMs = Math.max(
    ...tracks.map((each) => (each && speedMps(each) >= UNDER_WAY_MPS ? nowMs - each.timeMs : 0)),
  );
  const doubt = silentMs < RECKONED_MS ? '' : `  (by dead reckoning for ${durationText(silentMs)})`;
  const courseOf = (end: number): Course => {
    const [lon = 0, lat = 0] = marks[end]?.place ?? pointer.value ?? [camera.value?.lon, camera.value?.lat];
    return tracks[end] ?? { timeMs: nowMs, lon, lat, eastMps: 0, northMps: 0 };
  };
  const [one, other] = [courseOf(0), courseOf(1)];
  const [from, to] = [placeAt(one, nowMs), placeAt(other, nowMs)];
  if (marks.some(({ id }, end) => id && !tracks[end]))
    return { ends: [from, to], text: 'A track is out of view or silent' };
  const { rangeM, bearingDeg } = rangeAndBearing(from, to);
  const approach = tracks.some(Boolean) ? `  ${approachText(one, other, nowMs)}` : '';
  const between = [tracks[0], tracks[1]].map((track) => (track ? titleOf(track) : 'a fixed point')).join(' to ');
  return { ends: [from, to], between, text: `${rangeText(rangeM)}  ${bearingText(bearingDeg)}${approach}${doubt}` };
});
