/** Taking and leaving sectors. Nobody loses one without being told. */
import { computed, effect, signal } from '@preact/signals';
import { hasStatus } from '../server/request';
import type { Sector } from '../server/shapes';
import { IF_NEW, tellAny } from './ask';
import { outcome } from './corrections';
import { caller } from './remote';
import { sectors } from './sectors';
import { onChangeOfOfficer } from './session';

const NOBODY = '';

/** By name, the sectors that this officer was last known to hold, each with the holder that a list last showed. */
const own = new Map<string, string>();
const lastLoss = signal<{ text: string; bad: true }>();
onChangeOfOfficer(() => own.clear());

/** The words of a relief, until they are dismissed. */
export const relief = computed(() => (outcome.value === lastLoss.value ? outcome.value?.text : undefined));

effect(() => {
  const self = caller.value.reply?.id;
  const losses: string[] = [];
  for (const { name, held } of self === undefined ? [] : sectors.value) {
    const holder = held?.token ?? NOBODY;
    if (holder === self) own.set(name, holder);
    // A list from before the taking still shows the former holder.
    else if (own.get(name) !== holder && own.delete(name) && held)
      losses.push(`${held.by} has relieved you of ${name}.`);
  }
  if (losses.length === 0) return;
  const text = [relief.peek() ?? [], ...losses].flat().join(' ');
  outcome.value = lastLoss.value = { text, bad: true };
});

export const pathOfSector = (name: string) => `/v1/sectors/${encodeURIComponent(name)}`;

/** It relieves only the holder whom the officer has seen. */
export async function takeSector({ name, held }: Sector): Promise<void> {
  const seen = held ? { 'If-Match': `"${held.token}"` } : IF_NEW;
  await tellAny('POST', `${pathOfSector(name)}/holder`, { action: 'take' }, seen).catch((error: unknown) => {
    throw hasStatus(error, 412) ? new Error(`Not taken: ${(error as Error).message}.`) : error;
  });
  own.set(name, held?.token ?? NOBODY);
  if (relief.peek()) outcome.value = undefined;
}

export async function leaveSector(name: string): Promise<void> {
  await tellAny('POST', `${pathOfSector(name)}/holder`, { action: 'leave' });
  own.delete(name);
}
