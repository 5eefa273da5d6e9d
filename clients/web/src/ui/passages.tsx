/** Who was in a zone, or crossed it, in the last minutes, hours or days. */
import { useSignal } from '@preact/signals';
import { useEffect, useRef } from 'preact/hooks';
import { countOf, dateText, KNOT_MPS, speedText } from '../geo/units';
import { titleOf } from '../picture/track';
import { explain } from '../server/request';
import type { Span } from '../server/shapes';
import { askAny, type Notice } from '../state/ask';
import { choose } from '../state/playback';
import { change, goTo, playheadMs, select, status } from '../state/store';
import type { Zone } from '../state/zones';
import { Modal } from './modal';

const MOST_LISTED = 500;
const UNITS_MS = { days: 86_400_000, hours: 3_600_000, minutes: 60_000 };
const AROUND_MS = 10 * 60_000;

interface Passage {
  track: string;
  identity?: string;
  name?: string;
  first: number;
  last: number;
  lat: number;
  lon: number;
  least_speed_mps: number;
}

interface Reply extends Span {
  next?: number;
  gaps: Span[];
  passages: Passage[];
}

export function Passages({ zone, onClose }: { zone: Zone; onClose: () => void }) {
  const found = useSignal<Passage[]>([]);
  const said = useSignal<Notice>({ text: '' });
  const searches = useRef(0);
  useEffect(() => () => searches.current++, []);

  const search = async (form: FormData) => {
    const own = ++searches.current;
    const toMs = Math.floor(status.peek().nowMs);
    const knots = Number(form.get('knots'));
    const speed = knots > 0 ? `&under_mps=${(knots * KNOT_MPS).toFixed(3)}` : '';
    const byTrack = new Map<string, Passage>();
    const gaps: Span[] = [];
    [found.value, said.value] = [[], { text: 'Searching…' }];
    for (
      let next: number | undefined = toMs - Math.round(Number(form.get('count')) * Number(form.get('unit')));
      next !== undefined;
    ) {
      const reply: Reply = await askAny(
        `/v1/passages?from=${next}&to=${toMs}${speed}`,
        { ...zone, type: 'Feature' },
        60_000,
      );
      if (own !== searches.current) return;
      for (const each of reply.passages) {
        const earlier = byTrack.get(each.track) ?? each;
        byTrack.set(each.track, {
          ...each,
          ...earlier,
          last: Math.max(earlier.last, each.last),
          least_speed_mps: Math.min(earlier.least_speed_mps, each.least_speed_mps),
        });
      }
      gaps.push(...reply.gaps);
      next = reply.next;
      const lacks =
        gaps.length > 0
          ? ` Some or all history before ${dateText(Math.max(...gaps.map(({ to }) => to)))} is missing.`
          : '';
      const progress = next === undefined ? '.' : ` until ${dateText(next)}. Searching…`;
      [found.value, said.value] = [
        [...byTrack.values()],
        { text: countOf(byTrack.size, 'track') + progress + lacks, bad: lacks !== '' },
      ];
    }
  };
  const submit = (event: Event & { currentTarget: HTMLFormElement }) => {
    event.preventDefault();
    search(new FormData(event.currentTarget)).catch(
      (error: unknown) => (said.value = { text: `The search is incomplete. ${explain(error)}`, bad: true }),
    );
  };
  const play = (passage: Passage) => {
    change({ page: 'playback' });
    choose({ fromMs: passage.first - AROUND_MS, toMs: passage.first + AROUND_MS });
    playheadMs.value = passage.first;
    select(passage.track);
    goTo(passage);
    onClose();
  };
  return (
    <Modal title={`Who was in ${zone.properties.name ?? zone.id}?`} onClose={onClose}>
      <form class="areas" onSubmit={submit}>
        <p>
          <label>
            In the last <input name="count" type="number" required min={0} max={366} step="any" defaultValue="7" />
          </label>{' '}
          <select name="unit" aria-label="Unit of time">
            {Object.entries(UNITS_MS).map(([unit, ms]) => (
              <option value={ms}>{unit}</option>
            ))}
          </select>
        </p>
        <label>
          Slower than <input name="knots" type="number" min={0.1} max={999} step="any" /> knots
        </label>
        <p role="status" class={said.value.bad ? 'problem' : 'quiet'}>
          {said.value.text} {found.value.length > MOST_LISTED && `The first ${MOST_LISTED} are listed.`}
        </p>
        <ul>
          {found.value.slice(0, MOST_LISTED).map((each) => (
            <li key={each.track}>
              <p>
                <bdi>{titleOf({ id: each.track, identity: each.identity ?? '', name: each.name ?? '' })}</bdi>
                <small class="quiet">
                  <bdi>{each.name && each.identity && `${each.identity}, `}</bdi>
                  {dateText(each.first)} to {dateText(each.last)}, down to {speedText(each.least_speed_mps)}
                </small>
              </p>
              <button type="button" onClick={() => play(each)}>
                Play back
              </button>
            </li>
          ))}
        </ul>
        <p>
          <button type="button" onClick={onClose}>
            Close
          </button>{' '}
          <button class="primary">Search</button>
        </p>
      </form>
    </Modal>
  );
}
