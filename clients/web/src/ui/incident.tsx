/** Keeps what playback shows for an inquiry: as a file, or by a hold on the archive. */
import { signal, useSignal } from '@preact/signals';
import { viewOf, type Bbox } from '../geo/mercator';
import { dateText } from '../geo/units';
import type { Period } from '../playback/history';
import { poll } from '../server/polling';
import type { Span } from '../server/shapes';
import { tellAny } from '../state/ask';
import { downloadIncident, screen } from '../state/exports';
import { choose } from '../state/playback';
import { editCount } from '../state/sectors';
import { onChangeOfOfficer } from '../state/session';
import { camera, destination } from '../state/store';
import { supervises, useEdits } from './editing';
import { Modal } from './modal';

interface Hold extends Span {
  id: string;
  bbox: Bbox;
  note?: string;
  by: string;
}

const isOpen = signal(false);
onChangeOfOfficer(() => (isOpen.value = false));
const answer = poll<{ holds: Hold[] }>(() => isOpen.value && '/v1/holds', 15_000, editCount);

function Holds({ fromMs, toMs }: Period) {
  const { edit, fail, outcome } = useEdits();
  const unsavedReason = useSignal('');
  const close = () => (isOpen.value = false);
  const place = () => {
    const note = prompt('Why is it held?', unsavedReason.peek())?.trim();
    unsavedReason.value = note ?? '';
    if (note === '') fail(new Error('Nothing is held: give a reason.'));
    else if (note)
      edit(
        tellAny('PUT', `/v1/holds/${Math.random().toString(36).slice(2, 12)}`, {
          bbox: screen(),
          from: Math.floor(fromMs),
          to: Math.ceil(toMs),
          note,
        }),
        () => (unsavedReason.value = ''),
      );
  };
  const show = ({ bbox, from, to }: Hold) => {
    close();
    choose({ fromMs: from, toMs: to });
    if (camera.value) destination.value = viewOf(bbox, camera.value);
  };
  const release = ({ id, note, from, to }: Hold) =>
    confirm(
      `Release "${note ?? id}", ${dateText(from)} to ${dateText(to)}? What is past its retention will be deleted.`,
    ) && edit(tellAny('DELETE', `/v1/holds/${id}`));
  return (
    <Modal title="Holds against expiry" onClose={close}>
      <div class="areas">
        {answer.value.problem && <p class="problem">{answer.value.problem}</p>}
        <ul>
          {answer.value.reply?.holds.map((hold) => (
            <li key={hold.id}>
              <p>
                <bdi>
                  {hold.id.startsWith('distress-') && 'Distress '}
                  {hold.note ?? hold.id}
                </bdi>
                <small class="quiet">
                  {dateText(hold.from)} to {dateText(hold.to)}, by <bdi>{hold.by}</bdi>
                </small>
              </p>
              <button onClick={() => show(hold)}>Show</button>
              {supervises.value && <button onClick={() => release(hold)}>Release</button>}
            </li>
          ))}
        </ul>
        {outcome}
        <p>
          <button onClick={close}>Close</button>{' '}
          {supervises.value && (
            <button class="primary" onClick={place}>
              Hold this area and period
            </button>
          )}
        </p>
      </div>
    </Modal>
  );
}

export const Incident = (period: Period) => (
  <>
    <button onClick={() => void downloadIncident(period)}>Export incident</button>
    <button onClick={() => (isOpen.value = true)}>Holds</button>
    {isOpen.value && <Holds {...period} />}
  </>
);
