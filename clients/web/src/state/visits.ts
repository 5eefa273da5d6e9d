/**
 * A browser shares nothing between two nodes' addresses. So a tab that signs out visits each other address at which its
 * person has sessions, leaves their ids there for any tab that has one, and comes back.
 */
import { effect, signal } from '@preact/signals';
import { token } from './session';

const VISITS_KEY = 'harbor-watch-visits';
const LEFT_KEY = 'harbor-watch-left-sessions';
const ERRAND = 'sign-out';
const MOST_LEFT = 200;
const PROBE_MS = 3000;
const RETRY_MS = 2000;

export interface OtherSession {
  id: string;
  page?: string;
}

/** The sessions' ids, by the origins that are still to be visited. */
export const visits = signal(JSON.parse(sessionStorage.getItem(VISITS_KEY) ?? '{}') as Record<string, string[]>);

export const leftSessions = () => localStorage.getItem(LEFT_KEY)?.split(',') ?? [];

/** A session that 0.12.0 opened names no page. */
export function planVisits(others: OtherSession[], nodes: string[]): void {
  const planned = { ...visits.peek() };
  for (const { id, page } of others) {
    for (const { origin } of (page ? [page] : nodes).map((url) => new URL(url, location.href))) {
      if (origin !== location.origin) planned[origin] = [...new Set(planned[origin]).add(id)];
    }
  }
  visits.value = planned;
}

/** A visit to a dead node would end on the browser's own page of errors. */
async function answering(origin: string): Promise<string> {
  await fetch(`${origin}/healthz`, { mode: 'no-cors', signal: AbortSignal.timeout(PROBE_MS) });
  return origin;
}

let retry: ReturnType<typeof setTimeout> | undefined;

export function visitNext(): void {
  clearTimeout(retry);
  const planned = visits.peek();
  if (Object.keys(planned).length === 0) return;
  Promise.any(Object.keys(planned).map(answering)).then(
    (origin) => {
      if (planned !== visits.peek()) return;
      const { [origin]: ids = [], ...rest } = planned;
      visits.value = rest;
      location.assign(`${origin}/?${ERRAND}=${ids.join()}`);
    },
    () => (retry = setTimeout(visitNext, RETRY_MS)),
  );
}

export function resumeVisits(): void {
  const ids = new URLSearchParams(location.search).get(ERRAND);
  if (ids !== null) {
    localStorage.setItem(LEFT_KEY, [...leftSessions(), ...ids.split(',')].slice(-MOST_LEFT).join());
    history.replaceState(null, '', '/');
    history.back();
  }
  effect(() => sessionStorage.setItem(VISITS_KEY, JSON.stringify(visits.value)));
  // Whoever has signed in since must keep their screen.
  token.subscribe((now) => now && (visits.value = {}));
  // Until a page has been shown, the next would take its place in the history.
  addEventListener('pageshow', () => ids === null && setTimeout(visitNext));
}
