import { useSignal } from '@preact/signals';
import { useEffect, useRef } from 'preact/hooks';
import { dateText, durationText } from '../geo/units';
import type { Alert, AlertList } from '../server/shapes';
import { act, alerts, unsavedOf } from '../state/alerts';
import { askAny } from '../state/ask';
import { outcome } from '../state/corrections';
import { token } from '../state/session';
import { zoneNameOf } from '../state/zone-names';
import { isDistress, kindText, officerOf, statesOf, subjectText } from './alert-words';
import { useIsShown } from './editing';
import { Modal } from './modal';

const LONGEST_NOTE = 1000;
const SHELVINGS_S = { 'Shelve for 15 min': 900, '1 h': 3600, '4 h': 14_400 };

/** Who did what about one alert. It stays open if someone else closes that, so that nothing which was typed is lost. */
export function AlertLog({ seen, onClose }: { seen: Alert; onClose: () => void }) {
  const note = useSignal('');
  const isShown = useIsShown();
  const current = alerts.value.find(({ alert }) => alert === seen.alert);
  const lastOpen = useRef(seen);
  lastOpen.current = current ?? lastOpen.current;
  const closed = useSignal<Alert>();
  useEffect(() => {
    if (!current)
      askAny<AlertList>(`/v1/alerts?from=${seen.raised}&to=${seen.raised}`).then(
        (list) => (closed.value = list.alerts.find(({ alert }) => alert === seen.alert)),
        reportError,
      );
  }, [!current]);
  const alert = current ?? closed.value ?? lastOpen.current;
  const { acknowledged, closed_by, into, active } = alert;
  const entries = [
    { by: officerOf(alert) ?? alert.sensor ?? '', time: alert.raised, text: alert.text ?? 'Raised.' },
    ...(acknowledged ? [{ ...acknowledged, text: 'Acknowledged.' }] : []),
    ...alert.notes,
    ...(closed_by ? [{ ...closed_by, text: into ? 'Merged into another alert.' : 'Closed.' }] : []),
  ].sort((one, other) => one.time - other.time);
  const failure = unsavedOf(alert);
  const save = async (action: 'note' | 'acknowledge' | 'close' | 'shelve', forS?: number) => {
    // An alert forgets a shelving that has ended, but keeps its notes.
    const deed = forS === undefined ? '' : forS > 0 ? `Shelved for ${durationText(1000 * forS)}. ` : 'Unshelved. ';
    const [sent, writer] = [note.value, token.peek()];
    const isSaved = await act(alert, action, deed + sent, forS);
    if (isSaved && isShown.current && note.value === sent) onClose();
    if (!isSaved && !isShown.current && sent.trim() !== '' && token.peek() === writer)
      outcome.value = { text: `Your note “${sent}” may not be saved.`, bad: true };
  };
  const mayClose = current && acknowledged && (alert.on === 'distress' || !active);
  return (
    <Modal title={`${kindText(alert).toUpperCase()}: ${subjectText(alert, zoneNameOf(alert))}`} onClose={onClose}>
      <div class="question">
        {/* Closing makes any alert inactive, which for a call would read as cancelled. */}
        {statesOf(lastOpen.current).map((state) => (
          <mark>{state}</mark>
        ))}
        <ol class="log">
          {entries.map(({ by, time, text }) => (
            <li>
              <small class="quiet">
                {dateText(time)} <bdi>{by}</bdi>
              </small>
              <bdi>{text}</bdi>
            </li>
          ))}
        </ol>
        <label>
          Your note, which every officer will see
          <textarea
            rows={3}
            maxLength={LONGEST_NOTE}
            value={note.value}
            onInput={(event) => (note.value = event.currentTarget.value)}
          />
        </label>
        {!current && (
          <strong role="status">
            {into
              ? 'This alert has been merged into another, which goes on in the list.'
              : 'This alert has been closed.'}
          </strong>
        )}
        {mayClose && active && isDistress(alert) && (
          <p class="problem">
            This call is still active. Closing takes it off every screen, and only a new call raises it again.
          </p>
        )}
        {failure && (
          <p class={failure.isSending ? '' : 'problem'} role="status">
            {failure.text}
          </p>
        )}
        {current && !acknowledged && alert.priority !== 'emergency' && (
          <p>
            {Object.entries(alert.shelved ? { Unshelve: 0 } : SHELVINGS_S).map(([label, forS]) => (
              <button disabled={failure?.isSending} onClick={() => void save('shelve', forS)}>
                {label}
              </button>
            ))}
          </p>
        )}
        <p>
          <button onClick={onClose}>Cancel</button>{' '}
          <button
            class="primary"
            disabled={note.value.trim() === '' || failure?.isSending}
            onClick={() => void save('note')}
          >
            Add the note
          </button>{' '}
          {current && !acknowledged && (
            <button disabled={failure?.isSending} onClick={() => void save('acknowledge')}>
              {note.value.trim() === '' ? 'Acknowledge it' : 'Add it, and acknowledge'}
            </button>
          )}
          {mayClose && (
            <button class="danger" disabled={failure?.isSending} onClick={() => void save('close')}>
              Close the alert
            </button>
          )}
        </p>
      </div>
    </Modal>
  );
}
