/** Signing out, which is done only once the cluster has ended the session of each tab that the person has open. */
import { effect, signal } from '@preact/signals';
import { hasStatus, request, requestAny } from '../server/request';
import { nodesInOrder } from './ask';
import { signOut, token } from './session';
import { leftSessions, type OtherSession, planVisits, resumeVisits, visitNext } from './visits';

const SESSION_KEY = 'harbor-watch-session';
const ENDING_KEY = 'harbor-watch-ending';
const TIMEOUT_MS = 8000;
const RETRY_MS = 2000;

/** `signOuts` counts its person's in this browser as it began. A tab that slept through another finds out as it wakes. */
interface Session {
  token: string;
  id: string;
  person: string;
  signOuts: number;
}

interface Ending {
  token: string;
  nodes: string[];
}

/** The sessions that have been left here, and that the cluster has yet to end. They outlast a reload. */
export const endings = signal(JSON.parse(sessionStorage.getItem(ENDING_KEY) ?? '[]') as Ending[]);

const keyOf = (person: string) => `harbor-watch-sign-outs:${person}`;
const signOutsOf = (person: string) => Number(localStorage.getItem(keyOf(person)));

/** None for a token that was typed in. */
function ownSession(): Session | undefined {
  const session = JSON.parse(sessionStorage.getItem(SESSION_KEY) ?? 'null') as Session | null;
  return session?.token === token.peek() ? session : undefined;
}

/** What to tell someone whose token the cluster no longer takes. */
export const whySignedOut = (problem: string) =>
  ownSession()
    ? 'Your session has ended. You signed out elsewhere, it ran out, or your account has changed at the provider.'
    : problem;

export function noteSession(newToken: string, id: string, person: string): void {
  const session: Session = { token: newToken, id, person, signOuts: signOutsOf(person) };
  sessionStorage.setItem(SESSION_KEY, JSON.stringify(session));
}

async function end(ending: Ending): Promise<void> {
  const ask = (method: string) =>
    requestAny(ending.nodes, (node) =>
      request(`${node}/v1/session`, ending.token, AbortSignal.timeout(TIMEOUT_MS), undefined, method),
    );
  try {
    const reply = await ask('GET').catch((error: unknown) => {
      // A node of 0.12.0 lists none.
      if (!hasStatus(error, 405)) throw error;
    });
    if (reply && !token.peek()) planVisits(((await reply.json()) as { others: OtherSession[] }).others, ending.nodes);
    await ask('DELETE');
  } catch (error) {
    if (!hasStatus(error, 401)) {
      setTimeout(() => void end(ending), RETRY_MS);
      return;
    }
  }
  endings.value = endings.peek().filter((each) => each !== ending);
  visitNext();
}

function leaveThisTab(): void {
  const ending = { token: token.peek(), nodes: nodesInOrder() };
  endings.value = [...endings.peek(), ending];
  sessionStorage.removeItem(SESSION_KEY);
  signOut();
  void end(ending);
}

function followOtherTabs(): void {
  const session = ownSession();
  if (session && (session.signOuts < signOutsOf(session.person) || leftSessions().includes(session.id))) leaveThisTab();
}

export function leave(): void {
  const person = ownSession()?.person;
  leaveThisTab();
  if (person !== undefined) localStorage.setItem(keyOf(person), String(signOutsOf(person) + 1));
}

export function resumeLeaving(): void {
  resumeVisits();
  effect(() => sessionStorage.setItem(ENDING_KEY, JSON.stringify(endings.value)));
  endings.peek().forEach((ending) => void end(ending));
  addEventListener('storage', followOtherTabs);
  followOtherTabs();
}
