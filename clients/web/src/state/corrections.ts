/** A supervisor's corrections: the merge that is being set up, and those that can still be undone. */
import { effect, signal } from '@preact/signals';
import type { Track } from '../picture/track';
import { explain, hasStatus, isRefused, Refusal } from '../server/request';
import { ask, notice } from './ask';
import { caller, correctionCount } from './remote';
import { token } from './session';
import { page, selectedId } from './store';

const KEY = 'harbor-watch-undo';
export const UNDO_FOR_MS = 10 * 60_000;

export interface Undoable {
  /** The id of the token that made it. Another supervisor in this tab does not see it. */
  by?: string;
  track: string;
  text: string;
  untilMs: number;
  /** An undone one keeps its row, so that no other slides under the pointer. */
  state?: 'sent' | 'unanswered' | 'undone';
}

/** The track that is to be merged into the next one selected. */
export const merging = signal<Track>();
export const undoable = signal(
  // A reload loses the reply to what was on its way.
  (JSON.parse(sessionStorage.getItem(KEY) ?? '[]') as Undoable[]).map((each): Undoable =>
    each.state === 'sent' ? { ...each, state: 'unanswered' } : each,
  ),
);
export const outcome = notice();

effect(() => {
  if (token.value === '' || selectedId.value === '' || page.value !== 'live') merging.value = undefined;
});
effect(() => sessionStorage.setItem(KEY, JSON.stringify(undoable.value)));

export function complain(error: unknown): void {
  outcome.value = { text: `Nothing was merged. ${explain(error)}`, bad: true };
}

export async function correct(correction: object): Promise<'done' | 'refused' | 'not found' | 'unanswered'> {
  outcome.value = merging.value = undefined;
  const sentWith = token.peek();
  try {
    await ask('/v1/corrections', correction);
    return 'done';
  } catch (error) {
    const doubt = `${error instanceof Refusal ? 'The cluster could not confirm it' : 'No node answered'}, so it may or may not have been done.`;
    const text = isRefused(error) ? explain(error) : doubt;
    if (token.peek() === sentWith) outcome.value = { text, bad: true };
    if (hasStatus(error, 404)) return 'not found';
    return isRefused(error) ? 'refused' : 'unanswered';
  } finally {
    correctionCount.value++;
  }
}

function mark(track: string, state: Undoable['state']): void {
  undoable.value = undoable.peek().map((each) => (each.track === track ? { ...each, state } : each));
}

/** Ends a track, or merges it into another. Unless that is refused, Undo is offered, since the reply may be lost. */
export async function remove(track: string, into: string | undefined, text: string, nowMs: number): Promise<void> {
  const others = undoable.peek().filter(({ untilMs }) => untilMs > nowMs);
  const earlier = others.find((each) => each.track === track);
  const row: Undoable = { by: caller.peek().reply?.id, track, text, untilMs: nowMs + UNDO_FOR_MS, state: 'sent' };
  undoable.value = [...others.filter((each) => each !== earlier), row];
  const result = await correct({ action: into ? 'merge' : 'end', track, into });
  mark(track, result === 'unanswered' ? result : undefined);
  // It may have been refused because an earlier try, whose reply was lost, had worked.
  if (result === 'refused' || result === 'not found')
    undoable.value = undoable.peek().flatMap((each) => (each.track === track ? (earlier ?? []) : each));
}

export function dismiss({ track }: Undoable): void {
  undoable.value = undoable.peek().filter((each) => each.track !== track);
}

export async function undo({ track, state }: Undoable): Promise<void> {
  mark(track, 'sent');
  const result = await correct({ action: 'undo', track });
  mark(track, result === 'done' || result === 'not found' ? 'undone' : state);
  if (result === 'done')
    outcome.value = { text: 'Undone. The object comes back with its next reports, under a new track id.' };
  // It was never carried out, or an earlier Undo has worked.
  if (result === 'not found') outcome.value = { text: 'Nothing to undo: that correction is not in force.' };
}
