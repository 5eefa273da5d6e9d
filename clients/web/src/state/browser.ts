/** What this browser's tabs share. It is kept in cookies, since nodes on one host share those, whatever their ports. */
const MARK = 'harbor-watch-browser';
const DAY_S = 86_400;

const read = (name: string) =>
  document.cookie
    .split('; ')
    .find((cookie) => cookie.startsWith(`${name}=`))
    ?.slice(name.length + 1);

function write(name: string, value: string, days: number): void {
  document.cookie = `${name}=${value}; path=/; max-age=${days * DAY_S}; samesite=strict`;
}

const nonce = () => crypto.getRandomValues(new BigUint64Array(1)).join();

/** A sign-in carries this mark, so that the cluster can end all of one browser's sessions. It grants nothing. */
export function markBrowser(): void {
  const mark = read(MARK) ?? localStorage.getItem(MARK) ?? nonce();
  localStorage.setItem(MARK, mark);
  write(MARK, mark, 365);
}

/** Cookies may be cleared while a tab is open, whose session would then pass for another browser's. */
export function keepMark(): void {
  if (read(MARK) === undefined) markBrowser();
}

/** A new value stands for each sign-out. */
export const lastSignOutOf = (holder: string) => read(`harbor-watch-left-${holder}`);
export const noteSignOutOf = (holder: string) => write(`harbor-watch-left-${holder}`, nonce(), 2);

/** Stands for a person or a token in a cookie's name, and gives neither away. */
export function fingerprintOf(text: string): string {
  const hash = new TextEncoder().encode(text).reduce((sum, byte) => Math.imul(sum ^ byte, 0x01000193), 0x811c9dc5);
  return (hash >>> 0).toString(36);
}
