/** An alert has the id of its zone or watch list. Officers know those by name. */
import { signal, type Signal } from '@preact/signals';
import type { Alert } from '../server/shapes';
import { askAny } from './ask';
import { onChangeOfOfficer } from './session';
import { zones } from './zones';

const FRESH_MS = 60_000;

const byPath = new Map<string, { name: Signal<string | undefined>; askedAtMs: number }>();
onChangeOfOfficer(() => byPath.clear());
/** One at a time, so that a storm leaves the browser's connections free for acknowledgements. */
let asking = Promise.resolve();

/** Undefined until it is known, and for one that has no name or has been deleted. */
export function zoneNameOf({ on, zone }: Alert): string | undefined {
  if (zone === undefined) return undefined;
  const inView = on !== 'listed' && zones.value.find(({ id }) => id === zone);
  if (inView) return inView.properties.name;
  const path = `/v1/${on === 'listed' ? 'watchlists' : 'zones'}/${encodeURIComponent(zone)}`;
  const known = byPath.get(path) ?? { name: signal<string>(), askedAtMs: -Infinity };
  byPath.set(path, known);
  if (performance.now() > known.askedAtMs + FRESH_MS) {
    known.askedAtMs = Infinity;
    asking = asking.then(async () => {
      const reply = await askAny<{ name?: string; properties?: { name?: string } }>(path).catch(() => undefined);
      known.askedAtMs = performance.now();
      if (reply) known.name.value = (reply.properties ?? reply).name;
    });
  }
  return known.name.value;
}
