import { computed, signal, useSignalEffect } from '@preact/signals';
import { bearingText, countText, durationText, knotsText } from '../geo/units';
import type { Order } from '../picture/ranking';
import { courseDeg, speedMps, titleOf } from '../picture/track';
import { engine } from '../state/engine';
import { following, scene, select, selectedId } from '../state/store';
import { extended, refreshed, type Row } from './still-rows';
import { TrackIcon } from './symbol';

const MAX_ROWS = 60;
const FIGURES_EVERY_MS = 1000;

const order = signal<Order>('name');
const table = signal<{ rows: Row[]; timeMs: number }>({ rows: [], timeMs: 0 });
const total = computed(() => scene.value?.shown ?? 0);

/** What the officer chose to look at. Rows are picked anew when it changes, and otherwise only on request. */
const subject = computed(() => {
  const { look, settled } = scene.value ?? {};
  return (
    settled && look && JSON.stringify([following.value || look.camera, look.filter, look.playbackMs === undefined])
  );
});

async function pickRows(): Promise<void> {
  const tracks = await engine.rank(order.peek(), MAX_ROWS);
  table.value = { rows: tracks.map((track) => ({ track, gone: false })), timeMs: scene.peek()?.timeMs ?? 0 };
}

async function refreshFigures(): Promise<void> {
  const before = table.peek();
  if (before.rows.every(({ gone }) => gone)) return pickRows();
  const current = await engine.describe(before.rows.map(({ track }) => track.id));
  const ranked = before.rows.length < MAX_ROWS ? await engine.rank(order.peek(), MAX_ROWS) : [];
  if (table.peek() !== before) return;
  const rows = extended(refreshed(before.rows, current), ranked).slice(0, MAX_ROWS);
  table.value = { rows, timeMs: scene.peek()?.timeMs ?? 0 };
}

function moveFocus(event: KeyboardEvent): void {
  const row = event.target as HTMLElement;
  const next = { ArrowDown: row.nextElementSibling, ArrowUp: row.previousElementSibling }[event.key];
  if (event.key === 'Enter') row.click();
  if (!(next instanceof HTMLElement)) return;
  event.preventDefault();
  next.focus();
}

function Heading({ by, children }: { by: Order; children: string }) {
  return (
    <th aria-sort={order.value === by ? (by === 'name' ? 'ascending' : 'descending') : 'none'}>
      <button onClick={() => (order.value = by)}>{children}</button>
    </th>
  );
}

function TrackRow({ row: { track, gone }, first, timeMs }: { row: Row; first: boolean; timeMs: number }) {
  const course = courseDeg(track);
  return (
    <tr
      tabIndex={first ? 0 : -1}
      data-gone={gone}
      aria-selected={selectedId.value === track.id}
      onClick={() => select(track.id)}
    >
      <td>
        <TrackIcon track={track} /> <bdi>{titleOf(track)}</bdi>
      </td>
      <td>{knotsText(speedMps(track))}</td>
      <td>{Number.isNaN(course) ? '–' : bearingText(course)}</td>
      <td>{gone ? 'gone' : durationText(timeMs - track.timeMs)}</td>
    </tr>
  );
}

export function TrackList() {
  useSignalEffect(() => {
    const chosen = [order.value, subject.value];
    if (chosen.every(Boolean)) void pickRows();
    const timer = setInterval(() => void refreshFigures(), FIGURES_EVERY_MS);
    return () => clearInterval(timer);
  });
  const { rows, timeMs } = table.value;
  return (
    <section class="tracks" aria-label="Tracks on the screen">
      <header>
        <span>
          {Math.min(total.value, rows.filter(({ gone }) => !gone).length)} of {countText(total.value)} on screen
        </span>
        <button onClick={() => void pickRows()}>Refresh</button>
      </header>
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <Heading by="name">Name</Heading>
              <Heading by="speed">Knots</Heading>
              <th>Course</th>
              <Heading by="age">Age</Heading>
            </tr>
          </thead>
          <tbody onKeyDown={moveFocus}>
            {rows.map((row, index) => (
              <TrackRow key={index} row={row} first={index === 0} timeMs={timeMs} />
            ))}
          </tbody>
        </table>
      </div>
    </section>
  );
}
