/** What the page asks the cluster for, beside the picture itself. */
import { computed, signal } from '@preact/signals';
import { poll } from '../server/polling';
import type { Cell, Cluster, MapSetting, Sensors, TrackRecord, TrackUpdate } from '../server/shapes';
import { page, scene, selectedId } from './store';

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
export const matches = poll<{ tracks: TrackUpdate[]; more?: boolean }>(() => {
  const text = searchText.value.trim().replace(/^#/, '');
  return text !== '' && `/v1/search?${new URLSearchParams({ q: text, limit: '12' }).toString()}`;
}, 3000);
