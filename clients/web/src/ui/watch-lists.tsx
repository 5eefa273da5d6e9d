import { signal } from '@preact/signals';
import { poll } from '../server/polling';
import { askAny, tellAny } from '../state/ask';
import { editCount } from '../state/sectors';
import { supervises, useEdits } from './editing';

const MOST_SHOWN = 200;
/** The list that entries made here go to. Programs keep their own. */
const OWN_LIST = 'console';

interface Entry {
  identity: string;
  reason?: string;
}

interface Lists {
  watchlists: { id: string; name?: string; entries: Entry[] }[];
}

const isOpen = signal(false);
const lists = poll<Lists>(() => isOpen.value && '/v1/watchlists', 30_000, editCount);

/** A list is saved whole, so it is read again just before. */
async function replace(listId: string, identity: string, ...added: Entry[]): Promise<void> {
  const list = (await askAny<Lists>('/v1/watchlists')).watchlists.find(({ id }) => id === listId);
  const entries = [...added, ...(list?.entries.filter((each) => each.identity !== identity) ?? [])];
  await tellAny('PUT', `/v1/watchlists/${encodeURIComponent(listId)}`, { ...list, id: undefined, entries });
}

export function WatchLists() {
  const { edit, outcome } = useEdits();
  const all =
    lists.value.reply?.watchlists.flatMap(({ id, name, entries }) =>
      entries.map((entry) => ({ id, name, ...entry })),
    ) ?? [];
  const add = (form: HTMLFormElement) => {
    const { typed = '', reason = '' } = Object.fromEntries(new FormData(form)) as Record<string, string>;
    const identity = typed
      .trim()
      .replace(/^\d{9}$/, 'mmsi:$&')
      .replace(/^\d{7}$/, 'imo:$&');
    edit(replace(OWN_LIST, identity, { identity, reason }), () => form.reset());
  };
  return (
    <details open={isOpen.value} onToggle={(event) => (isOpen.value = event.currentTarget.open)}>
      <summary>Watch lists</summary>
      {lists.value.problem && <p class="problem">{lists.value.problem}</p>}
      {all.length > MOST_SHOWN && (
        <p class="quiet">
          The first {MOST_SHOWN} of {all.length}
        </p>
      )}
      <ul>
        {all.slice(0, MOST_SHOWN).map(({ id, name, identity, reason }) => (
          <li key={`${id} ${identity}`}>
            <p>
              <bdi>{identity}</bdi>
              <small class="quiet">
                <bdi>{name ?? id}</bdi>: <bdi>{reason}</bdi>
              </small>
            </p>
            {supervises.value && <button onClick={() => edit(replace(id, identity))}>Remove</button>}
          </li>
        ))}
      </ul>
      {supervises.value && (
        <form
          onSubmit={(event) => {
            event.preventDefault();
            add(event.currentTarget);
          }}
        >
          <input name="typed" size={14} aria-label="MMSI or identity" placeholder="MMSI, IMO or identity" required />{' '}
          <input name="reason" aria-label="Reason" placeholder="Reason" required /> <button>Add</button>
        </form>
      )}
      {outcome}
    </details>
  );
}
