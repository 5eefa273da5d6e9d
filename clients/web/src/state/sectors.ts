import { computed, signal } from '@preact/signals';
import { callsFor } from '../alerts/routing';
import { poll } from '../server/polling';
import type { Sector } from '../server/shapes';
import { unacknowledged } from './alerts';
import { caller } from './remote';
import { status } from './store';

const SECOND_MS = 1000;

/** How many changes this page has made to sectors, zones and the watch list. */
export const editCount = signal(0);

const answer = poll<{ sectors: Sector[] }>(() => '/v1/sectors', 5000, editCount);
export const sectors = computed(() => answer.value.reply?.sectors ?? []);
export const secondMs = computed(() => Math.floor(status.value.nowMs / SECOND_MS) * SECOND_MS);

/** The alerts that wait for this officer: all, while it is not known whose they are. */
export const calling = computed(() => {
  const listener = caller.value.reply;
  if (!listener || answer.value.problem || sectors.value.length === 0) return unacknowledged.value;
  return unacknowledged.value.filter((alert) => callsFor(listener, alert, sectors.value, secondMs.value));
});
