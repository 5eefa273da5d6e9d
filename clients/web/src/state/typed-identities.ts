/** A drone's or a CoT identity may have spaces and commas, so it runs until the next identity. */
const FREE_TEXT = /(?:uas|cot)\s*:.*?(?=[\s,;]+(?:(?:mmsi|imo|icao|\d{9})\b|(?:uas|cot)\s*:)|[\s,;]*$)/;
const WORD = /(?:(?:mmsi|imo|icao)[\s:]*)?[^\s,;]+/;
const ANY = new RegExp(`${FREE_TEXT.source}|${WORD.source}`, 'gi');
const VALID = /^(mmsi:\d{9}|imo:\d{7}|icao:~?[\da-f]{6}|(?!mmsi|imo|icao)[^:]+:.+)$/;

function inForm(typed: string): string {
  const identity = typed
    .replace(/^(mmsi|imo|icao)[\s:]*(.*)/i, (_, kind: string, rest: string) => `${kind}:${rest}`.toLowerCase())
    .replace(/^(uas|cot)\s*:\s*/i, (_, kind: string) => `${kind.toLowerCase()}:`)
    .replace(/^\d{9}$/, 'mmsi:$&')
    .replace(/^\d{7}$/, 'imo:$&');
  if (VALID.test(identity)) return identity;
  throw new Error(
    `Not saved: "${typed}" is not an MMSI (nine digits), an IMO number (seven), or an identity such as icao:4ca123 or uas:SERIAL.`,
  );
}

/** The identities in what was typed or pasted, in the form that reports have. It throws at anything else. */
export const identitiesIn = (text: string) => [
  ...new Set(
    text
      .replace(/\p{Cf}/gu, '')
      .match(ANY)
      ?.map(inForm),
  ),
];
