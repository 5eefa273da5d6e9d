/** What the page asks the cluster for, beside the picture itself. */
import { computed, signal, type ReadonlySignal } from '@preact/signals';
import { padded } from '../geo/mercator';
import { bboxParameter } from '../picture/coverage';
import { poll, type Answer } from '../server/polling';
import type { Cell, Cluster, MapSetting, Sensors, TrackRecord, TrackUpdate } from '../server/shapes';
import { page, scene, selectedId, status } from './store';

/** How far off, and for how long, a track that probably continues a lost one is looked for. */
const SUCCESSOR_WITHIN_M = 5000;
const SUCCESSOR_WITHIN_MS = 900_000;
const MOST_FORERUNNERS = 20;

export const searchText = signal('');
/** How many this page has made. */
export const correctionCount = signal(0);

export const mapSetting = poll<MapSetting>(() => '/v1/map');
export const isExercise = computed(() => mapSetting.value.reply?.exercise === true);
export const caller = poll<{ id: string; name: string; role: string }>(() => '/v1/whoami', 5000);
/** A partner has the live picture of one area, and nothing else. */
export const isPartner = computed(() => caller.value.reply?.role === 'partner');
export const cluster = poll<Cluster>(() => '/v1/cluster', 2000);
export const cells = poll<{ cells: Cell[] }>(() => page.value === 'health' && '/v1/cells', 3000);
export const sensors = poll<Sensors>(() => page.value === 'health' && '/v1/sensors', 2000);
export const record = poll<TrackRecord>(
  () => page.value === 'live' && selectedId.value !== '' && `/v1/tracks/${selectedId.value}`,
  4000,
  // A track that leaves the view may have ended.
  computed(() => `${correctionCount.value} ${scene.value?.selected === undefined}`),
);
/** It names a selected track that playback has nothing of. */
export const lastRecord = poll<TrackRecord>(
  () =>
    page.value === 'playback' && selectedId.value !== '' && !scene.value?.selected && `/v1/tracks/${selectedId.value}`,
);
/** The tracks with the identity of a selected one that has left the screens. */
export const namesakes = poll<{ tracks: TrackUpdate[] }>(() => {
  const { identity, status, unconfirmed } = record.value.reply ?? {};
  return identity !== undefined && status !== 'live' && !unconfirmed && `/v1/search?q=${encodeURIComponent(identity)}`;
}, 4000);
/** The tracks around a selected one with no identity that has lately left the screens. */
export const nearLost = poll<{ features: { properties: TrackUpdate }[] }>(() => {
  const { identity, status: state, unconfirmed, time = 0, lat, lon } = record.value.reply ?? {};
  if (identity !== undefined || state === 'live' || unconfirmed || lat === undefined || lon === undefined) return false;
  const around = bboxParameter(padded([lon, lat, lon, lat], SUCCESSOR_WITHIN_M));
  return status.value.nowMs - time < SUCCESSOR_WITHIN_MS && `/v1/tracks?${around}&unconfirmed=true&partial=true`;
}, 4000);
/** The track that one probably continues. An identity has a colon, and a track's id has none. */
function forerunnerOf(later: ReadonlySignal<Answer<TrackRecord>>) {
  const id = computed(() => {
    const { formerly = '' } = later.value.reply ?? {};
    return formerly.includes(':') ? '' : formerly;
  });
  return { id, record: poll<TrackRecord>(() => id.value !== '' && `/v1/tracks/${id.value}`) };
}
/** Those of the selected track, the oldest first. Each outage may have given a nameless craft a new id. */
export const forerunners: ReturnType<typeof forerunnerOf>[] = [];
while (forerunners.length < MOST_FORERUNNERS) forerunners.unshift(forerunnerOf(forerunners[0]?.record ?? record));
export const formerId = computed(() => forerunners.at(-1)?.id.value ?? '');
export const matches = poll<{ tracks: TrackUpdate[]; more?: boolean }>(() => {
  const text = searchText.value.trim().replace(/^#/, '');
  return text !== '' && `/v1/search?${new URLSearchParams({ q: text, limit: '12' }).toString()}`;
}, 3000);
