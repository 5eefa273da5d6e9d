import { speedMps, titleOf, type Track } from './track';

const collator = new Intl.Collator('en', { numeric: true });
const namedFirst = (track: Track) => (track.name ? 0 : track.identity ? 1 : 2);

const ORDERS = {
  name: (a: Track, b: Track) =>
    namedFirst(a) - namedFirst(b) || collator.compare(a.name, b.name) || (titleOf(a) < titleOf(b) ? -1 : 1),
  speed: (a: Track, b: Track) => speedMps(b) - speedMps(a),
  age: (a: Track, b: Track) => a.timeMs - b.timeMs,
};
export type Order = keyof typeof ORDERS;

/** The first tracks in an order. Most lose to the last one kept, so a whole coast costs one comparison each. */
export function firstBy(order: Order, tracks: Iterable<Track>, limit: number): Track[] {
  const compare = ORDERS[order];
  let kept: Track[] = [];
  let cutoff: Track | undefined;
  for (const track of tracks) {
    if (track.state === 'plot' || (cutoff && compare(track, cutoff) >= 0)) continue;
    if (kept.push(track) === 2 * limit) {
      kept = kept.sort(compare).slice(0, limit);
      cutoff = kept.at(-1);
    }
  }
  return kept.sort(compare).slice(0, limit);
}
