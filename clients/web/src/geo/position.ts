/** Reads a position as people write it. What could be read in two ways is not read at all. */
import type { LonLat } from './mercator';

const NUMBER = String.raw`\d+(?:\.\d+)?`;
const ANGLE = `${NUMBER}(?: ${NUMBER}){0,2}`;
const SIGNED = new RegExp(`^([+-]?${NUMBER})(?: ?, ?| )([+-]?${NUMBER})$`);
const LETTERS_AFTER = new RegExp(`^(?<a>${ANGLE}) ?(?<aSide>[NSEW])[, ]*(?<b>${ANGLE}) ?(?<bSide>[NSEW])$`);
const LETTERS_BEFORE = new RegExp(`^(?<aSide>[NSEW]) ?(?<a>${ANGLE})[, ]*(?<bSide>[NSEW]) ?(?<b>${ANGLE})$`);

export const POSITION_HINT = 'Write a position as 33 40.1N 118 17.4W, or as 33.668, -118.29.';

/** Degrees, minutes and seconds, apart or run together as in 3340.1 and 1181724. */
function degreesOf(angle = '', side = ''): number {
  const together = 'NS'.includes(side)
    ? /^(\d\d)(\d\d(?=\d\d))?(\d\d(?:\.\d+)?)$/
    : /^(\d{3})(\d\d(?=\d\d))?(\d\d(?:\.\d+)?)$/;
  const parts = (together.exec(angle)?.slice(1).filter(Boolean) ?? angle.split(' ')).map(Number);
  if (!parts.slice(0, -1).every(Number.isInteger) || parts.slice(1).some((part) => part >= 60)) return NaN;
  return ('SW'.includes(side) ? -1 : 1) * parts.reduce((sum, part, place) => sum + part / 60 ** place, 0);
}

function lonLatOf(text: string): LonLat {
  const [, lat, lon] = SIGNED.exec(text) ?? [];
  // Two whole numbers are more likely a part of a name, or degrees and minutes.
  if (lat && lon) return text.includes('.') ? [Number(lon), Number(lat)] : [NaN, NaN];
  const { a, aSide = '', b, bSide = '' } = (LETTERS_AFTER.exec(text) ?? LETTERS_BEFORE.exec(text))?.groups ?? {};
  if (/^[NS][EW]$/.test(aSide + bSide)) return [degreesOf(b, bSide), degreesOf(a, aSide)];
  return /^[EW][NS]$/.test(aSide + bSide) ? [degreesOf(a, aSide), degreesOf(b, bSide)] : [NaN, NaN];
}

export function parsePosition(typed: string): LonLat | undefined {
  const hasSides = /[NSEW]/i.test(typed);
  const plain = typed.toUpperCase().replaceAll('−', '-');
  // With no letters, a comma may part the two numbers, and a dash is a sign.
  const spaced = hasSides
    ? plain.replace(/(?<=\d),(?=\d)/g, '.').replace(/[°º′'’″"”/]|(?<=\d)-(?=\d)/g, ' ')
    : plain.replace(/[°º](?=\s*,|\s*$)/g, '');
  const [lon, lat] = lonLatOf(spaced.replace(/\s+/g, ' ').trim());
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? [lon, lat] : undefined;
}
