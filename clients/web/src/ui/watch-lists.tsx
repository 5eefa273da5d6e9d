import { signal, useSignal } from '@preact/signals';
import { dateText } from '../geo/units';
import { poll } from '../server/polling';
import { editCount } from '../state/sectors';
import { addEntries, endOf, hasExpired, removeEntry, type WatchList } from '../state/watch-lists';
import { clearSent, supervises, useEdits } from './editing';
import { IdentitiesField } from './identities-field';
import { SteadyList } from './steady-list';

const FIRST_SHOWN = 200;

const isOpen = signal(false);
const lists = poll<{ watchlists: WatchList[] }>(() => isOpen.value && '/v1/watchlists', 30_000, editCount);

export function WatchLists() {
  const { edit, outcome } = useEdits();
  const mostShown = useSignal(FIRST_SHOWN);
  const all =
    lists.value.reply?.watchlists.flatMap(
      ({ id, name, entries }) => entries?.map((entry) => ({ id, name, entry })) ?? [],
    ) ?? [];
  const add = (form: HTMLFormElement) => {
    const { typed = '', reason = '' } = Object.fromEntries(new FormData(form)) as Record<string, string>;
    edit(addEntries(typed, reason.trim()), clearSent(form));
  };
  return (
    <details open={isOpen.value} onToggle={(event) => (isOpen.value = event.currentTarget.open)}>
      <summary>Watch lists</summary>
      {lists.value.problem && <p class="problem">{lists.value.problem}</p>}
      {all.length > mostShown.value && (
        <p class="quiet">
          The first {mostShown} of {all.length} <button onClick={() => (mostShown.value *= 2)}>List more</button>
        </p>
      )}
      <SteadyList label="Listed craft">
        {all.slice(0, mostShown.value).map(({ id, name, entry }) => (
          <li key={`${id} ${entry.identity}`}>
            <p>
              <bdi>{entry.identity}</bdi>
              <small class="quiet">
                <bdi>{name ?? id}</bdi>: <bdi>{entry.reason}</bdi>
              </small>
              {endOf(entry) < Infinity && (
                <mark>
                  {hasExpired(entry) ? 'expired' : 'until'} {dateText(endOf(entry))}
                </mark>
              )}
            </p>
            {supervises.value && (
              <button data-settles onClick={() => edit(removeEntry(id, entry))}>
                Remove
              </button>
            )}
          </li>
        ))}
      </SteadyList>
      {supervises.value && (
        <form
          onSubmit={(event) => {
            event.preventDefault();
            add(event.currentTarget);
          }}
        >
          <IdentitiesField name="typed" aria-label="MMSI or identity" placeholder="MMSI, IMO or identity" required />{' '}
          <input name="reason" aria-label="Reason" placeholder="Reason" required /> <button>Add</button>
        </form>
      )}
      {outcome}
    </details>
  );
}
