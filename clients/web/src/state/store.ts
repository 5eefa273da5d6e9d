/** The page's shared state. Panels and the chart read these signals and follow their changes. */
import { computed, signal } from '@preact/signals';
import type { Camera, LonLat } from '../geo/mercator';
import type { Status } from '../picture/engine';
import type { Filter } from '../picture/filter';
import type { Scene } from '../picture/scene';
import { parseSettings, type Settings } from './settings';

export const settings = signal(parseSettings(location.hash));

export function change(changes: Partial<Settings>): void {
  // The next visit to playback is about what has happened since.
  const leavesPlayback = changes.page !== undefined && changes.page !== 'playback';
  settings.value = { ...settings.peek(), ...(leavesPlayback && { period: undefined }), ...changes };
}

export function changeFilter(changes: Partial<Filter>): void {
  change({ filter: { ...settings.peek().filter, ...changes } });
}

export const page = computed(() => settings.value.page);
export const paletteName = computed(() => settings.value.palette);
export const selectedId = computed(() => settings.value.selectedId);
export const filter = computed(() => settings.value.filter);

/** Where the map last came to rest. */
export const camera = signal<Camera>();
/** Where the officer has asked the map to go. */
export const destination = signal<Settings['at']>();
/** Whether the map keeps the selected track in its middle. */
export const following = signal(false);
/** The position that the officer has searched for. */
export const soughtPlace = signal<LonLat>();
export const pointer = signal<LonLat>();
/** The points marked for range and bearing, while that tool is on. One that was put on a track has its id. */
export const ruler = signal<{ place: LonLat; id?: string }[]>();
/** The corners of a zone or a sector, while that is being drawn. */
export const sketch = signal<LonLat[]>();
export const helpOpen = signal(false);
export const playheadMs = signal(settings.peek().momentMs ?? 0);
/** Recorded seconds for each real second; 0 while paused. */
export const playRate = signal(0);

export const scene = signal<Scene>();
export const status = signal<Status>({
  node: location.origin,
  nowMs: 0,
  ageMs: 0,
  silentMs: 0,
  problem: '',
  staleAreas: [],
  overloaded: [],
});

export function select(id: string): void {
  change({ selectedId: id });
  if (id === '') following.value = false;
}

/** Centres the map on a place, close enough to tell vessels apart. */
export function goTo({ lon, lat }: { lon: number; lat: number }): void {
  destination.value = { lon, lat, zoom: Math.max(camera.peek()?.zoom ?? 0, 14) };
}

/** Adds a point for range and bearing. A third starts a new line. */
export function mark(place: LonLat, id?: string): void {
  const points = ruler.peek() ?? [];
  ruler.value = points.length === 1 ? [...points, { place, id }] : [{ place, id }];
}
