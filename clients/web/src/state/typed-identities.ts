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

const NUMBERS_HEADING = /mmsi|(?<![a-z])(imo|icao|identit(y|ies))(?![a-z])/i;
const HEADING = new RegExp(`^(?!.*[\\d:]).*(${NUMBERS_HEADING.source}).*\\n`, 'i');
const GROUPED = /^\d{3}([ ,.-]\d{3}){2}$/;
/** Those that begin with another 9 are allotted to nothing. */
const MMSI = /^([0-8]\d\d|97[024]|9[89]\d)\d{6}$/;
/** A number or an identity, sound or spoilt. A name, a call sign, a length or a date is none. */
const MEANT = /^(?=(.*\d){5})[\da-z]{7,10}$|^"|^(mmsi|imo|icao)\b|^[a-z\d]*[a-z][a-z\d]* *:/i;

/** Without a heading, only a cell's form says what it is. */
function numbersAmong(cells: string[]): string[] {
  const meant = cells.filter((cell) => MEANT.test(cell) || GROUPED.test(cell) || /\d{9}/.test(cell));
  const mmsis = meant.filter((cell) => /^\d{9}$/.test(cell));
  const doubtful =
    meant.find((cell) => GROUPED.test(cell)) ??
    mmsis.find((cell) => !MMSI.test(cell)) ??
    (meant.length < cells.length ? mmsis[1] : undefined);
  if (doubtful !== undefined)
    throw new Error(`Not saved: "${doubtful}" may not be a ship's MMSI. Paste the heading too, or only that column.`);
  return meant;
}

/** A spreadsheet's rows may have a heading, and other columns. A row with no number stays, to be refused. */
function withoutWords(text: string): string {
  const heading = HEADING.exec(text)?.[0];
  const parting = text.includes('\t') ? '\t' : heading && !text.includes('"') ? /[,;]/ : undefined;
  const rows = text.replace(HEADING, '').split('\n');
  if (!parting) return rows.join('\n');
  const titles = heading?.split(parting);
  // A column under another title counts if it holds a kind of number that has no column of its own.
  const isUntitled = (cell: string) =>
    USUAL.test(cell.toLowerCase()) ||
    (/^\d{7}$/.test(cell) && !/imo/i.test(heading ?? '')) ||
    ((/^\d{9}$/.test(cell) || GROUPED.test(cell)) && !/mmsi/i.test(heading ?? ''));
  const numbersIn = (cells: string[]) =>
    cells.length === titles?.length
      ? cells.flatMap((cell, column) =>
          NUMBERS_HEADING.test(titles[column] ?? '') ? [cell] : numbersAmong([cell].filter(isUntitled)),
        )
      : numbersAmong(cells.filter((cell) => cell !== ''));
  return rows
    .map(
      (row) =>
        numbersIn(row.split(parting).map((cell) => cell.trim()))
          .join('\t')
          .trim() || row,
    )
    .join('\n');
}

/** The identities in what was typed or pasted, in the form that reports have. It throws at anything else. */
export const identitiesIn = (text: string) => [
  ...new Set(
    withoutWords(
      text
        .replace(/\r\n?/g, '\n')
        .replace(/\p{Cf}/gu, '')
        .replace(/\p{Zs}/gu, ' '),
    )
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
