import { useSignal } from '@preact/signals';
import { parsePosition, POSITION_HINT } from '../geo/position';
import { positionText } from '../geo/units';
import { explain, isRefused } from '../server/request';
import { ACTION_TIMEOUT_MS, insist } from '../state/alerts';
import { askAny, type Notice } from '../state/ask';
import { CALL_KINDS, callDraft, draftCall, type CallDraft } from '../state/calls';
import { outcome } from '../state/corrections';
import { change, scene, status } from '../state/store';
import { useIsShown } from './editing';
import { parseIdentity } from './identity';
import { focusMap } from './keys';
import { Modal } from './modal';

/** Leaves room for the opening word. */
const LONGEST_WORDS = 990;

/** Throws at what the officer must put right. */
function callerOf({ track, position, identity: typed }: CallDraft) {
  if (track) {
    const now = scene.peek()?.selected?.track;
    const [lon, lat] = now?.id === track.id ? [now.lon, now.lat] : track.place;
    return { track: track.id, identity: track.identity || undefined, lon, lat };
  }
  const [place, identity] = [parsePosition(position), parseIdentity(typed)];
  if (!place && position.trim() !== '') throw new Error(`That is not a position. ${POSITION_HINT}`);
  if (identity === undefined) throw new Error("An MMSI has nine digits. Put the ship's name among the words.");
  if (!place && identity === null) throw new Error('Give a position, however rough, or an MMSI.');
  return { identity: identity ?? undefined, lon: place?.[0], lat: place?.[1] };
}

function Form({ draft }: { draft: CallDraft }) {
  const said = useSignal<Notice>();
  const isShown = useIsShown();
  const isSending = said.value !== undefined && !said.value.bad;
  const close = () => (callDraft.value = undefined);
  const send = async () => {
    const { emergency, opening } = CALL_KINDS[draft.kind];
    const time = draft.timeMs ?? Math.floor(status.peek().nowMs || Date.now());
    const call = { ...callerOf(draft), emergency, time, text: `${opening} ${draft.words}`.trim() || undefined };
    draftCall({ timeMs: time });
    said.value = { text: 'Saving…' };
    const { outcomes } = await insist(() =>
      askAny<{ outcomes: string[] }>('/v1/calls', { calls: [call] }, ACTION_TIMEOUT_MS),
    ).catch((cause: unknown) => {
      const verdict = isRefused(cause) ? 'Not saved.' : 'It may not be saved, so try again.';
      throw new Error(`${verdict} ${explain(cause)}`, { cause });
    });
    if (outcomes[0] === 'over') {
      draftCall();
      throw new Error('This call has been closed meanwhile. If it is a new one, raise it again.');
    }
    if (isShown.current) close();
  };
  const submit = (event: Event) => {
    event.preventDefault();
    send().catch((error: unknown) => {
      if (isShown.current) said.value = { text: explain(error), bad: true };
      else outcome.value = { text: `The call that you entered: ${explain(error)} ${draft.words}`, bad: true };
    });
  };
  const point = () => {
    change({ page: 'live' });
    draftCall({ isPointing: true });
    requestAnimationFrame(focusMap);
  };
  const place = parsePosition(draft.position);
  return (
    <Modal title="Report distress" onClose={close}>
      <form class="question" onSubmit={submit} onInput={() => isSending || (said.value = undefined)}>
        {draft.track ? (
          <p>
            For{' '}
            <strong>
              <bdi>{draft.track.title}</bdi>
            </strong>{' '}
            <button type="button" onClick={() => draftCall({ track: undefined })}>
              Not this track
            </button>
          </p>
        ) : (
          <>
            <label>
              Position
              <input
                placeholder="33 40.1N 118 17.4W"
                spellcheck={false}
                value={draft.position}
                onInput={(event) => draftCall({ position: event.currentTarget.value })}
              />
            </label>
            <output class="quiet">{place && `Read as ${positionText(place)}`}</output>
            <p>
              <button type="button" onClick={point}>
                Point on the map
              </button>
            </p>
            <label>
              MMSI, if known
              <input value={draft.identity} onInput={(event) => draftCall({ identity: event.currentTarget.value })} />
            </label>
          </>
        )}
        <label>
          What was said: name, trouble, people aboard
          <textarea
            rows={3}
            autofocus={draft.track !== undefined || place !== undefined}
            maxLength={LONGEST_WORDS}
            value={draft.words}
            onInput={(event) => draftCall({ words: event.currentTarget.value })}
          />
        </label>
        <label>
          Priority
          <select
            value={draft.kind}
            onChange={(event) => draftCall({ kind: event.currentTarget.value as CallDraft['kind'] })}
          >
            {Object.entries(CALL_KINDS).map(([kind, { label }]) => (
              <option value={kind}>{label}</option>
            ))}
          </select>
        </label>
        <p role="status" class={said.value?.bad ? 'problem' : 'quiet'}>
          {said.value?.text}
        </p>
        <p>
          <button type="button" onClick={close}>
            Cancel
          </button>{' '}
          <button class="danger" disabled={isSending}>
            Raise the alert
          </button>
        </p>
      </form>
    </Modal>
  );
}

export function CallForm() {
  return callDraft.value && !callDraft.value.isPointing && <Form draft={callDraft.value} />;
}

export function PointingHint() {
  return (
    callDraft.value?.isPointing && (
      <div class="hint">
        <p>Click where the casualty is, or move the map and press Enter there.</p>
        <button onClick={() => draftCall()}>Back to the form</button>
      </div>
    )
  );
}
