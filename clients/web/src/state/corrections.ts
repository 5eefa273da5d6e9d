/** A supervisor's corrections: the merge that is being set up, and those that can still be undone. */
import { effect, signal } from '@preact/signals';
import type { Track } from '../picture/track';
import { explain } from '../server/request';
import { ask, notice } from './ask';
import { token } from './session';
import { page, selectedId } from './store';

const KEY = 'harbor-watch-undo';
export const UNDO_FOR_MS = 10 * 60_000;

export interface Undoable {
  track: string;
  text: string;
  untilMs: number;
}

/** The track that is to be merged into the next one selected. */
export const merging = signal<Track>();
export const undoable = signal(JSON.parse(sessionStorage.getItem(KEY) ?? '[]') as Undoable[]);
export const outcome = notice();

effect(() => {
  if (token.value === '' || selectedId.value === '' || page.value !== 'live') merging.value = undefined;
});
effect(() => sessionStorage.setItem(KEY, JSON.stringify(undoable.value)));

export function complain(error: unknown): void {
  outcome.value = { text: explain(error), bad: true };
}

/** Returns whether the picture shows it. */
export async function correct(correction: object): Promise<boolean> {
  outcome.value = merging.value = undefined;
  return ask('/v1/corrections', correction).then(
    () => true,
    (error: unknown) => (complain(error), false),
  );
}

/** Ends a track, or merges it into another. */
export async function remove(track: string, into: string | undefined, text: string, nowMs: number): Promise<void> {
  if (await correct({ action: into ? 'merge' : 'end', track, into }))
    undoable.value = [
      ...undoable.peek().filter(({ untilMs }) => untilMs > nowMs),
      { track, text, untilMs: nowMs + UNDO_FOR_MS },
    ];
}

export function dismiss(done: Undoable): void {
  undoable.value = undoable.peek().filter((each) => each !== done);
}

export async function undo(done: Undoable): Promise<void> {
  if (!(await correct({ action: 'undo', track: done.track }))) return;
  dismiss(done);
  outcome.value = { text: 'Undone. The object comes back with its next reports, under a new track id.' };
}
