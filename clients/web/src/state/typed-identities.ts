const QUOTED = /"(?:[^"]|"")+"/;
/** A drone's or a CoT identity may have spaces, so it runs to the end of its cell, or until the next identity. */
const FREE_TEXT = /(?:uas|cot) *:[^,;\t\n]*?(?= +(?:(?:mmsi|imo|icao|\d{9}|\d{7})\b|[a-z]+ *:)| *(?:[,;\t\n]|$))/;
const WORD = /(?:(?:mmsi|imo|icao)[\s:]*)?[^\s,;]+/;
const ANY = new RegExp(`${QUOTED.source}|${FREE_TEXT.source}|${WORD.source}`, 'gi');
const VALID = /^(mmsi:\d{9}|imo:\d{7}|icao:~?[\da-f]{6}|(?!mmsi|imo|icao)[^:"]+:.+)$/;
/** No feed gives another kind, so one that is not in quotes is taken for a slip. */
const USUAL = /^(mmsi|imo|icao|uas|cot):/;

/** No ship's IMO number begins so, but an MMSI does once a spreadsheet has dropped two zeros from it. */
const SHORTENED_MMSI = /^[2-4]\d{6}$/;

function hasWrongCheckDigit(identity: string): boolean {
  const digits = /^imo:\d{7}$/.test(identity) ? Array.from(identity.slice(4), Number) : [0];
  const last = digits.pop();
  return digits.reduce((sum, digit, at) => sum + digit * (7 - at), 0) % 10 !== last;
}

const isUsual = (identity: string) => USUAL.test(identity) && !hasWrongCheckDigit(identity);

const unquoted = (typed: string) => /^"(.*)"$/.exec(typed)?.[1]?.replaceAll('""', '"') ?? typed;

function inForm(typed: string): string {
  const identity = unquoted(typed)
    .replace(/^(mmsi|imo|icao)[\s:]*(.*)/i, (_, kind: string, rest: string) => `${kind}:${rest}`.toLowerCase())
    .replace(/^(uas|cot)\s*:\s*/i, (_, kind: string) => `${kind.toLowerCase()}:`)
    .replace(/^\d{9}$/, 'mmsi:$&')
    .replace(/^\d{7}$/, 'imo:$&');
  if (SHORTENED_MMSI.test(typed))
    throw new Error(`Not saved: "${typed}" is no ship's IMO number. If it is an MMSI, it has lost its leading zeros.`);
  if (hasWrongCheckDigit(identity) && !typed.startsWith('"'))
    throw new Error(
      `Not saved: "${typed}" has the wrong check digit for an IMO number, and an MMSI has nine digits. If a ship does state it, put it in double quotes.`,
    );
  if (VALID.test(identity) && (USUAL.test(identity) || typed.startsWith('"'))) return identity;
  throw new Error(
    `Not saved: "${typed}" is not an MMSI (nine digits), an IMO number (seven), or an identity such as icao:4ca123 or uas:SERIAL. If your sensors report it in just this form, put it in double quotes.`,
  );
}

const HEADING = /^(?!.*[\d:]).*\b(mmsi|imo|icao|identity)\b.*\n/i;
/** It has a letter, and is neither a spoilt number nor a spoilt identity. */
const isName = (cell: string) => /\p{L}/u.test(cell) && !/[:"]|\d{4}|^\s*(mmsi|imo|icao)\b/i.test(cell);

/** A spreadsheet's rows may have a heading, and names beside the numbers. A row of names alone stays, to be refused. */
function withoutWords(text: string): string {
  const parting = text.includes('\t') ? '\t' : HEADING.test(text) && !text.includes('"') ? /[,;]/ : undefined;
  const rows = text.replace(HEADING, '').split('\n');
  const cellsOf = (row: string) => (parting ? row.split(parting) : [row]);
  return rows
    .map(
      (row) =>
        cellsOf(row)
          .filter((cell) => !isName(cell))
          .join('\t')
          .trim() || row,
    )
    .join('\n');
}

/** The identities in what was typed or pasted, in the form that reports have. It throws at anything else. */
export const identitiesIn = (text: string) => [
  ...new Set(
    withoutWords(text.replace(/\r\n?/g, '\n'))
      .replace(/\p{Cf}/gu, '')
      .replace(/\p{Zs}/gu, ' ')
      .match(ANY)
      ?.map(inForm),
  ),
];

/** The cluster too takes an unusual one only in quotes, which it leaves out. */
export const asSent = (identity: string) => (isUsual(identity) ? identity : `"${identity}"`);

/** A text that is read as these again. */
export const asTyped = (identities: string[]) =>
  identities
    .map((each) => (/[\s,;"]/.test(each) || !isUsual(each) ? `"${each.replaceAll('"', '""')}"` : each))
    .join(', ');
