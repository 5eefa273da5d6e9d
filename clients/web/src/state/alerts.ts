/** The cluster's list of alerts, which is the same on every screen, and what this officer does to it. */
import { batch, computed, signal } from '@preact/signals';
import { wrap } from 'comlink';
import type { Feeds } from '../alerts/worker';
import { explain, isRefused, Refusal } from '../server/request';
import type { Alert } from '../server/shapes';
import { versionsAsRead } from './as-read';
import { askAny, nodesInOrder } from './ask';
import { isPartner } from './remote';
import { onChangeOfOfficer, token } from './session';

/** Longer than a takeover, or a move to another node. */
const OVERDUE_MS = 6000;
const RETRY_MS = 500;
/** For each node. A takeover takes less. */
export const ACTION_TIMEOUT_MS = 5000;
const ACTION_PATIENCE_MS = 15_000;

const feeds = wrap<Feeds>(new SharedWorker(new URL('../alerts/worker.ts', import.meta.url), { type: 'module' }).port);

/** The open ones, in the order in which they need an officer. */
export const alerts = signal<Alert[]>([]);
const versionAsRead = versionsAsRead(alerts);
export const unacknowledged = computed(() =>
  alerts.value.filter(({ acknowledged, shelved }) => !acknowledged && !shelved),
);
/** What the officer is told while an empty list does not mean that all is well. */
export const unheard = signal('');

type Action = 'acknowledge' | 'close' | 'note' | 'shelve';

interface Unsaved {
  text: string;
  isSending?: boolean;
}

const unsaved = signal<Record<string, (Unsaved & { action: Action }) | undefined>>({});

/** What has become of an action that is not known to be saved. */
export function unsavedOf({ alert, acknowledged }: Alert): Unsaved | undefined {
  const state = unsaved.value[alert];
  return state?.action === 'acknowledge' && acknowledged ? undefined : state;
}

onChangeOfOfficer(() => batch(() => ([alerts.value, unheard.value, unsaved.value] = [[], '', {}])));

function warningOf(problem: string): string {
  return problem
    ? `A new alert would be missed, and this list may be out of date. ${problem}`
    : 'A new alert may be missed, and this list may be out of date. A part of the cluster does not answer.';
}

/** Follows the list for as long as one officer is signed in. */
async function follow(officer: string, signedOut: AbortSignal): Promise<void> {
  for (let revision = NaN; ;) {
    const overdue = setTimeout(() => signedOut.aborted || (unheard.value = warningOf('Reload the page.')), OVERDUE_MS);
    const news = await feeds.next(officer, nodesInOrder(), revision);
    clearTimeout(overdue);
    if (signedOut.aborted) return;
    revision = news.revision;
    batch(() => {
      if (news.alerts) alerts.value = news.alerts;
      unheard.value = news.unvouchedMs > OVERDUE_MS ? warningOf(news.problem) : '';
    });
  }
}

export function watchAlerts(): void {
  let session = new AbortController();
  computed(() => (isPartner.value ? '' : token.value)).subscribe((officer) => {
    session.abort();
    unheard.value = '';
    session = new AbortController();
    if (officer !== '') void follow(officer, session.signal);
  });
}

function failureOf(error: unknown): string {
  if (error instanceof Refusal && error.status === 409) return 'Not saved: the alert has changed. Read it again.';
  return `${isRefused(error) ? 'Not saved.' : 'It may not be saved, so try again.'} ${explain(error)}`;
}

/** Tries again through a takeover, unless the officer leaves. Only for what may be done twice. */
export async function insist<T>(attempt: () => Promise<T>): Promise<T> {
  const [officer, untilMs] = [token.peek(), performance.now() + ACTION_PATIENCE_MS];
  for (;;) {
    try {
      return await attempt();
    } catch (error) {
      if (isRefused(error) || performance.now() > untilMs) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      if (token.peek() !== officer) throw error;
    }
  }
}

/** It is for the version that the officer has read, and is safe to send again. Returns whether it was saved. */
export async function act(seen: Alert, action: Action, note = '', forS?: number): Promise<boolean> {
  const [alert, version] = [seen.alert, versionAsRead(seen)];
  const officer = token.peek();
  const tell = (state?: Unsaved) => {
    if (token.peek() === officer) unsaved.value = { ...unsaved.peek(), [alert]: state && { ...state, action } };
  };
  tell({ text: 'Saving…', isSending: true });
  const posted = { action, version, note: note.trim() || undefined, for_s: forS };
  try {
    await feeds.take(officer, await insist(() => askAny<Alert>(`/v1/alerts/${alert}`, posted, ACTION_TIMEOUT_MS)));
    tell();
    return true;
  } catch (error) {
    tell({ text: failureOf(error) });
    return false;
  }
}
