/** Signing out. The cluster ends the person's sessions in this browser, and its open tabs leave without waiting for that. */
import { effect, signal } from '@preact/signals';
import { hasStatus, request, requestAny } from '../server/request';
import { nodesInOrder } from './ask';
import { fingerprintOf, keepMark, lastSignOutOf, noteSignOutOf } from './browser';
import { signOut, token } from './session';

const WATCH_KEY = 'harbor-watch-session';
const ENDING_KEY = 'harbor-watch-ending';
const TIMEOUT_MS = 8000;
const RETRY_MS = 2000;
const FOLLOW_EVERY_MS = 500;

/** Who uses this tab, and their last sign-out in this browser as they began. A token that was typed in names no `person`. */
interface Watch {
  token: string;
  person?: string;
  lastSignOut?: string;
}

interface Ending {
  token: string;
  nodes: string[];
}

/** The sessions that have been left here, and that the cluster has yet to end. They outlast a reload. */
export const endings = signal(JSON.parse(sessionStorage.getItem(ENDING_KEY) ?? '[]') as Ending[]);

const holderOf = (watch: Watch) => fingerprintOf(watch.person ?? watch.token);

function ownWatch(): Watch | undefined {
  const watch = JSON.parse(sessionStorage.getItem(WATCH_KEY) ?? 'null') as Watch | null;
  return watch?.token === token.peek() ? watch : undefined;
}

/** What to tell someone whose token the cluster no longer takes. */
export const whySignedOut = (problem: string) =>
  ownWatch()?.person === undefined
    ? problem
    : 'Your session has ended. You signed out elsewhere, it ran out, or your account has changed at the provider.';

export function beginWatch(newToken: string, person?: string): void {
  const watch: Watch = { token: newToken, person };
  sessionStorage.setItem(WATCH_KEY, JSON.stringify({ ...watch, lastSignOut: lastSignOutOf(holderOf(watch)) }));
}

async function end(ending: Ending): Promise<void> {
  try {
    await requestAny(ending.nodes, (node) =>
      request(`${node}/v1/session`, ending.token, AbortSignal.timeout(TIMEOUT_MS), undefined, 'DELETE'),
    );
  } catch (error) {
    if (!hasStatus(error, 401)) {
      setTimeout(() => void end(ending), RETRY_MS);
      return;
    }
  }
  endings.value = endings.peek().filter((each) => each !== ending);
}

function leaveThisTab(): void {
  const ending = { token: token.peek(), nodes: nodesInOrder() };
  endings.value = [...endings.peek(), ending];
  sessionStorage.removeItem(WATCH_KEY);
  signOut();
  void end(ending);
}

function followOtherTabs(): void {
  const watch = ownWatch();
  if (watch?.person !== undefined) keepMark();
  const last = watch && lastSignOutOf(holderOf(watch));
  if (last !== undefined && last !== watch?.lastSignOut) leaveThisTab();
}

export function leave(): void {
  const watch = ownWatch();
  leaveThisTab();
  if (watch) noteSignOutOf(holderOf(watch));
}

export function resumeLeaving(): void {
  effect(() => sessionStorage.setItem(ENDING_KEY, JSON.stringify(endings.value)));
  endings.peek().forEach((ending) => void end(ending));
  token.subscribe((now) => now && !ownWatch() && beginWatch(now));
  setInterval(followOtherTabs, FOLLOW_EVERY_MS);
  followOtherTabs();
}
