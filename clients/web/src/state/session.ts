/** The officer's token. It lives in this tab's storage, goes only into request headers, and never stays in the address. */
import { signal } from '@preact/signals';

const KEY = 'harbor-watch-token';

export const token = signal(sessionStorage.getItem(KEY) ?? '');
/** Why the last token stopped working. */
export const signInProblem = signal('');

/** At each sign-in and sign-out, but not at a reload. */
export function onChangeOfOfficer(forget: () => void): void {
  let last = token.peek();
  token.subscribe((now) => {
    if (now !== last) forget();
    last = now;
  });
}

export function signIn(newToken: string): void {
  if (/^[!-~]+$/.test(newToken)) {
    sessionStorage.setItem(KEY, newToken);
    token.value = newToken;
  } else {
    signOut('A token has only letters, digits and punctuation, and no spaces.');
  }
}

export function signOut(problem = ''): void {
  sessionStorage.removeItem(KEY);
  signInProblem.value = problem;
  token.value = '';
}

/** Signs in from a `#token=` link, and takes the token out of the address. */
export function takeTokenFromAddress(): void {
  const fields = new URLSearchParams(location.hash.slice(1));
  const given = fields.get('token');
  if (given === null) return;
  fields.delete('token');
  history.replaceState(null, '', `#${fields.toString()}`);
  signIn(given);
}
