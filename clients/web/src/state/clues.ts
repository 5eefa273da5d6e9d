/** What tells of craft without being a track: bearings, and positions that came late. */
import { computed, effect, signal } from '@preact/signals';
import { newestOfEach, type Bearing } from '../geo/bearings';
import { bboxOf, type LonLat } from '../geo/mercator';
import { poll } from '../server/polling';
import { engine } from './engine';
import { camera, page } from './store';

export interface LastKnown {
  identity: string;
  name?: string;
  time: number;
  lon: number;
  lat: number;
}

const NONE: never[] = [];
const orNone = <T>(list?: T[]) => (list?.length ? list : NONE);

const taken = poll<{ bearings: Bearing[] }>(() => page.value === 'live' && '/v1/bearings', 2000);
export const bearings = computed(() => orNone(taken.value.reply?.bearings));

const known = poll<{ positions: LastKnown[]; dropped_until?: number }>(
  () => page.value === 'live' && camera.value !== undefined && `/v1/last-known?bbox=${bboxOf(camera.value).join()}`,
  15_000,
);
export const lastKnown = computed(() => orNone(known.value.reply?.positions));
/** The cluster had no room for some of the positions up to this time. */
export const lastKnownDroppedUntil = computed(() => known.value.reply?.dropped_until);

/** Where the craft on each sensor's newest bearing are. */
export const onBearings = signal<LonLat[]>(NONE);
effect(() => {
  if (bearings.value.length === 0) onBearings.value = NONE;
  else void engine.onBearings(newestOfEach(bearings.value)).then((places) => (onBearings.value = places));
});
