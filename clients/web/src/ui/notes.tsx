import { computed } from '@preact/signals';
import { countOf, dateText } from '../geo/units';
import { poll } from '../server/polling';
import { tellAny } from '../state/ask';
import { forerunners } from '../state/remote';
import { editCount } from '../state/sectors';
import { page, selectedId } from '../state/store';
import { clearSent, useEdits } from './editing';

const path = () => `/v1/tracks/${selectedId.value}/notes`;
const notesOf = (idOf: () => string) =>
  poll<{ notes: { note: string; by: string; time: number; text: string }[] }>(
    () => page.value === 'live' && idOf() !== '' && `/v1/tracks/${idOf()}/notes`,
    5000,
    editCount,
  );
const own = notesOf(() => selectedId.value);
const former = forerunners.map(({ id }) => notesOf(() => id.value));
/** Those on the tracks that it probably continues come first. */
const shown = computed(
  () =>
    own.value.reply && [
      ...former.flatMap(({ value }) => value.reply?.notes ?? []).map((each) => ({ ...each, isFormer: true })),
      ...own.value.reply.notes.map((each) => ({ ...each, isFormer: false })),
    ],
);

/** The notes themselves may be out of sight, at the panel's foot. */
export function NoteCount() {
  const count = shown.value?.length ?? 0;
  const reveal = () => document.querySelector('.track-notes')?.scrollIntoView({ block: 'nearest' });
  return (
    count > 0 && (
      <p>
        <button onClick={reveal}>{countOf(count, 'note')} ↓</button>
      </p>
    )
  );
}

/** What officers have written about the selected track. */
export function Notes() {
  const { edit, fail, outcome } = useEdits();
  const notes = shown.value;
  const add = (form: HTMLFormElement) => {
    const text = (new FormData(form).get('text') as string).trim();
    if (text === '') fail(new Error('Not saved: the note is blank.'));
    else edit(tellAny('POST', path(), { text }), clearSent(form), `Your note “${text}”`);
  };
  if (!notes) return null;
  return (
    <div class="track-notes">
      {notes.map(({ note, by, time, text, isFormer }) => (
        <p key={note}>
          <bdi>{text}</bdi>{' '}
          <small class="quiet">
            <bdi>{by}</bdi>, {dateText(time)}
            {isFormer && ', on the track before'}
          </small>{' '}
          <button
            aria-label="Remove this note"
            onClick={() =>
              confirm(`Remove this note by ${by}, for everyone?\n${text}`) &&
              edit(tellAny('DELETE', `/v1/notes/${note}`))
            }
          >
            ✕
          </button>
        </p>
      ))}
      <form
        onSubmit={(event) => {
          event.preventDefault();
          add(event.currentTarget);
        }}
      >
        <input
          name="text"
          aria-label="Remark on this track"
          placeholder="Note for all, for a day"
          maxLength={1000}
          required
        />
      </form>
      {outcome}
    </div>
  );
}
