import { useSignal } from '@preact/signals';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { rangeAndBearing } from '../geo/range';
import { durationText, rangeText } from '../geo/units';
import { titleOf, type Track } from '../picture/track';
import { explain } from '../server/request';
import type { TrackUpdate } from '../server/shapes';
import { trackOf } from '../server/updates';
import { ask } from '../state/ask';
import {
  complain,
  correct,
  dismiss,
  merging,
  outcome,
  remove,
  undo,
  undoable,
  UNDO_FOR_MS,
  type Undoable,
} from '../state/corrections';
import { caller } from '../state/remote';
import { status } from '../state/store';
import { parseIdentity } from './identity';
import { supervises } from './editing';
import { Modal } from './modal';
import { SteadyList } from './steady-list';

interface Question {
  track: Track;
  close: () => void;
}

/** For a supervisor. A correction changes every officer's picture, so each is asked about first. */
export function Corrections({ track }: { track: Track }) {
  const asking = useSignal<'identify' | 'end' | Track>();
  if (!supervises.value) return null;
  const close = () => (asking.value = merging.value = undefined);
  const other = merging.value;
  // The other has moved since it was picked, and may be off the screen.
  const askToMerge = ({ id }: Track) =>
    ask<TrackUpdate>(`/v1/tracks/${id}`).then((update) => (asking.value = trackOf(update)), complain);
  return (
    <div class="corrections" aria-label="Corrections">
      {!other && (
        <>
          <button onClick={() => (asking.value = 'identify')}>Identify</button>
          <button onClick={() => (merging.value = track)}>Merge</button>
          <button onClick={() => (asking.value = 'end')}>End</button>
        </>
      )}
      {other?.id === track.id && 'Select the track that it should join.'}
      {other && other.id !== track.id && (
        <button onClick={() => void askToMerge(other)}>
          Merge <bdi>{titleOf(other)}</bdi> into this…
        </button>
      )}
      {other && <button onClick={close}>Cancel</button>}
      {asking.value === 'identify' && <Identify track={track} close={close} />}
      {asking.value === 'end' && <Removal track={track} close={close} />}
      {other && typeof asking.value === 'object' && <Removal track={asking.value} into={track} close={close} />}
    </div>
  );
}

function Removal({ track, into, close }: Question & { into?: Track }) {
  const [verb, done] = into ? ['Merge', 'Merged'] : ['End', 'Ended'];
  const what = into ? `${titleOf(track)} into ${titleOf(into)}` : titleOf(track);
  const confirm = () => {
    close();
    void remove(track.id, into?.id, `${done} ${what}.`, status.peek().nowMs);
  };
  return (
    <Modal title={`${verb} ${what}?`} onClose={close}>
      <div class="question">
        {into && (
          <p>They are {rangeText(rangeAndBearing([track.lon, track.lat], [into.lon, into.lat]).rangeM)} apart.</p>
        )}
        {into?.identity && track.identity && into.identity !== track.identity && (
          <strong class="problem">
            They have different identities, <bdi>{track.identity}</bdi> and <bdi>{into.identity}</bdi>, so they are
            probably two objects.
          </strong>
        )}
        <p>
          <bdi>{titleOf(track)}</bdi> will leave every officer's screen, and its reports will start no other track for
          up to {durationText(UNDO_FOR_MS)}. You can undo this in that time, while it is still reported.
        </p>
        <p>
          <button onClick={close}>Cancel</button>{' '}
          <button class="danger" onClick={confirm}>
            {verb}
          </button>
        </p>
      </div>
    </Modal>
  );
}

function Identify({ track, close }: Question) {
  const text = useSignal(track.identity);
  const problem = useSignal('');
  /** The identity that the supervisor has been told is in use. */
  const warnedOf = useSignal<string>();
  /** Closing, typing or saving again calls off a save that is still looking for a holder. */
  const saving = useRef<AbortController>(null);
  const callOff = () => saving.current?.abort();
  useLayoutEffect(() => callOff, []);
  const submit = async () => {
    callOff();
    const { signal } = (saving.current = new AbortController());
    const identity = parseIdentity(text.value);
    if (identity === undefined)
      throw new Error(
        'An MMSI has nine digits. For an aircraft write icao: and six hex digits, and for a drone uas: and its id.',
      );
    if (identity !== null && identity !== warnedOf.value) {
      const { tracks } = await ask<{ tracks: TrackUpdate[] }>(`/v1/search?q=${encodeURIComponent(identity)}`);
      if (signal.aborted) return;
      const holder = tracks.find(
        (each) => each.identity === identity && each.track !== track.id && (each.status === 'live' || each.unconfirmed),
      );
      if (holder) {
        warnedOf.value = identity;
        throw new Error(
          `${identity} is in use by ${holder.name ?? `track ${holder.track}`}. If they are one object, merge them instead.`,
        );
      }
    }
    const takesBack = identity === null && (await ask<TrackUpdate>(`/v1/tracks/${track.id}`)).identity_corrected;
    if (signal.aborted) return;
    close();
    await correct({
      track: track.id,
      ...(takesBack ? { action: 'reset_identity' } : { action: 'identify', identity }),
    });
  };
  const onSubmit = (event: Event) => {
    event.preventDefault();
    submit().catch((error: unknown) => (problem.value = explain(error)));
  };
  const type = (typed: string) => {
    callOff();
    [text.value, problem.value, warnedOf.value] = [typed, '', undefined];
  };
  return (
    <Modal title={`Identify ${titleOf(track)}`} onClose={close}>
      <form class="question" onSubmit={onSubmit}>
        <label>
          MMSI or other identity; empty to take a correction back, or else for none
          <input value={text.value} spellcheck={false} onInput={(event) => type(event.currentTarget.value)} />
        </label>
        <p class="problem" role="alert">
          {problem}
        </p>
        <p>
          <button type="button" onClick={close}>
            Cancel
          </button>{' '}
          <button class={warnedOf.value ? 'danger' : 'primary'}>{warnedOf.value ? 'Save anyway' : 'Save'}</button>
        </p>
      </form>
    </Modal>
  );
}

function Corrected({ done }: { done: Undoable }) {
  const row = useRef<HTMLLIElement>(null);
  useLayoutEffect(() => {
    row.current?.scrollIntoView({ block: 'nearest' });
  }, [done.state]);
  return (
    <li ref={row}>
      <bdi>{done.state === 'undone' ? <s>{done.text}</s> : done.text}</bdi>
      <button data-settles disabled={done.state === 'sent' || done.state === 'undone'} onClick={() => void undo(done)}>
        Undo
      </button>
      <button data-settles aria-label="Dismiss" onClick={() => dismiss(done)}>
        ✕
      </button>
      {done.state === 'sent' && <span>Waiting for the cluster…</span>}
      {done.state === 'unanswered' && <span class="problem">Not confirmed: no answer came.</span>}
    </li>
  );
}

/** It outlasts the selection, since the track that was corrected is gone. The last outcome stays in sight below the rows. */
export function CorrectionBar() {
  if (!supervises.value && !outcome.value) return null;
  const own = undoable.value.filter(({ by, untilMs }) => by === caller.value.reply?.id && untilMs > status.value.nowMs);
  return (
    <div class="corrected">
      <SteadyList label="Your corrections">
        {own.map((done) => (
          <Corrected key={done.track} done={done} />
        ))}
      </SteadyList>
      {outcome.value && (
        <p role="status" class={outcome.value.bad ? 'problem' : ''}>
          {outcome.value.text}
          <button aria-label="Dismiss" onClick={() => (outcome.value = undefined)}>
            ✕
          </button>
        </p>
      )}
    </div>
  );
}
