/** Changes to watch lists. A list is saved whole, so each is made to a fresh copy, which the cluster checks. */
import { hasStatus } from '../server/request';
import { askForCopy, IF_NEW, tellAny } from './ask';
import { status } from './store';
import { asSent, identitiesIn } from './typed-identities';

/** The list that entries made here go to. Programs keep their own. */
const OWN_LIST = 'console';
const ATTEMPTS = 8;

export interface Entry {
  identity: string;
  reason?: string;
  until?: number | string;
}

export interface WatchList {
  id: string;
  name?: string;
  entries?: Entry[];
}

export const endOf = ({ until }: Entry) => (until ? new Date(until).getTime() : Infinity);
export const hasExpired = (entry: Entry) => endOf(entry) <= status.peek().nowMs;

async function amend(id: string, change: (entries: Entry[]) => Entry[]): Promise<void> {
  const path = `/v1/watchlists/${encodeURIComponent(id)}`;
  for (let attempt = 1; ; attempt++) {
    const { copy, ifUnchanged } = await askForCopy<WatchList>(path).catch((error: unknown) => {
      if (hasStatus(error, 404)) return { copy: { id, entries: [] }, ifUnchanged: IF_NEW };
      throw error;
    });
    try {
      await tellAny('PUT', path, { ...copy, entries: change(copy.entries ?? []) }, ifUnchanged);
      return;
    } catch (error) {
      if (!hasStatus(error, 412) || attempt === ATTEMPTS) throw error;
    }
  }
}

export async function addEntries(typed: string, reason: string): Promise<void> {
  const added = new Set(identitiesIn(typed));
  if (added.size === 0) throw new Error('Not saved: give an MMSI, an IMO number or an identity.');
  if (reason === '') throw new Error('Not saved: give a reason.');
  await amend(OWN_LIST, (entries) => {
    const other = entries.find((each) => added.has(each.identity) && each.reason !== reason && !hasExpired(each));
    if (other) throw new Error(`Not saved: ${other.identity} is already listed for another reason. Remove that first.`);
    const kept = entries.filter(({ identity }) => !added.has(identity));
    return [...[...added].map((identity) => ({ identity: asSent(identity), reason })), ...kept];
  });
}

export const removeEntry = (listId: string, seen: Entry) =>
  amend(listId, (entries) => {
    const now = entries.find(({ identity }) => identity === seen.identity);
    if (now && (now.reason !== seen.reason || now.until !== seen.until))
      throw new Error(`Not removed: someone has changed the entry of ${seen.identity}. Read it again.`);
    return entries.filter((each) => each !== now);
  });
