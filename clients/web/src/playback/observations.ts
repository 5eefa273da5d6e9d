import type { Span } from '../server/shapes';

const MAX_CHARACTERS = 500_000_000;

export interface Saved {
  file: Blob;
  lines: number;
  /** The times of the first and last lines. */
  fromMs: number;
  toMs: number;
  /** Observations from before this have expired; 0 if none has. */
  keptFromMs: number;
  /** Later times of which some were lost. */
  gaps: Span[];
}

const timeOf = (line: string) => (JSON.parse(line) as { time: number }).time;

/** Joins the pages of `/v1/observations`. Each ends in a line that says where the next begins. */
export async function fetchObservations(ask: (query: string) => Promise<string>, which: string): Promise<Saved> {
  const pages: Blob[] = [];
  const saved = { lines: 0, fromMs: Infinity, toMs: 0, keptFromMs: 0, gaps: [] as Span[] };
  let characters = 0;
  for (let after: string | undefined = ''; after !== undefined;) {
    const page: string = await ask(which + after);
    const lines = page.trimEnd().split('\n');
    const { next, oldest, gaps } = JSON.parse(lines.pop() ?? '') as { next?: string; oldest: number; gaps?: Span[] };
    for (const time of [...lines.slice(0, 1), ...lines.slice(-1)].map(timeOf)) {
      [saved.fromMs, saved.toMs] = [Math.min(saved.fromMs, time), Math.max(saved.toMs, time)];
    }
    saved.lines += lines.length;
    saved.keptFromMs = oldest;
    saved.gaps = gaps?.filter(({ from }) => from > 0) ?? saved.gaps;
    pages.push(new Blob([[...lines, ''].join('\n')]));
    after = next === undefined ? undefined : `&after=${encodeURIComponent(next)}`;
    characters += page.length;
    if (characters > MAX_CHARACTERS)
      throw new Error('That is over 500 MB. Choose a track, a smaller area or a shorter period.');
  }
  return { ...saved, file: new Blob(pages, { type: 'application/x-ndjson' }) };
}
