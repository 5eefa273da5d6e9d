import type { Period } from './history';

const MAX_CHARACTERS = 500_000_000;

/** Joins the pages of `/v1/observations`. Each ends in a line that says where the next begins. */
export async function fetchObservations(
  ask: (query: string) => Promise<string>,
  which: string,
  { fromMs, toMs }: Period,
): Promise<Blob> {
  const pages: Blob[] = [];
  let characters = 0;
  for (let after: string | undefined = ''; after !== undefined;) {
    const page: string = await ask(`${which}&from=${fromMs}&to=${toMs}${after}`);
    const end = page.trimEnd().lastIndexOf('\n') + 1;
    const { next } = JSON.parse(page.slice(end)) as { next?: string };
    pages.push(new Blob([page.slice(0, end)]));
    after = next === undefined ? undefined : `&after=${encodeURIComponent(next)}`;
    characters += end;
    if (characters > MAX_CHARACTERS)
      throw new Error('That is over 500 MB. Choose a track, a smaller area or a shorter period.');
  }
  return new Blob(pages, { type: 'application/x-ndjson' });
}
