/** Reads a position as people write it. What could be read in two ways is not read at all. */
import type { LonLat } from './mercator';

const NUMBER = String.raw`\d+(?:\.\d+)?`;
const ANGLE = `${NUMBER}(?: ${NUMBER}){0,2}[′″]?`;
const SIGNED = new RegExp(`^([+-]?${NUMBER})(?: ?, ?| )([+-]?${NUMBER})$`);
const LETTERS_AFTER = new RegExp(`^(?<a>${ANGLE}) ?(?<aSide>[NSEW])[, ]*(?<b>${ANGLE}) ?(?<bSide>[NSEW])$`);
const LETTERS_BEFORE = new RegExp(`^(?<aSide>[NSEW]) ?(?<a>${ANGLE})[, ]*(?<bSide>[NSEW]) ?(?<b>${ANGLE})$`);

export const POSITION_HINT = 'Write a position as 33 40.1N 118 17.4W, or as 33.668, -118.29.';

/** Degrees, minutes and seconds, apart or run together as in 3340.1 and 1181724. */
function degreesOf(marked = '', side = ''): number {
  const angle = marked.replace(/[′″]/, '');
  const together = 'NS'.includes(side)
    ? /^(\d\d)(\d\d(?=\d\d))?(\d\d(?:\.\d+)?)$/
    : /^(\d{3})(\d\d(?=\d\d))?(\d\d(?:\.\d+)?)$/;
  const figures = together.exec(angle)?.slice(1).filter(Boolean) ?? angle.split(' ');
  // 0012.5E may be 12.5 minutes that lack a nought.
  if (('NS'.includes(side) ? /^\d{3}/ : /^\d{4}/).test(figures[0] ?? '')) return NaN;
  // In 50.42′N, the point may stand for the sign of degrees, or the mark may be a slip.
  if (figures.length < (marked.endsWith('″') ? 3 : marked.endsWith('′') ? 2 : 1)) return NaN;
  const parts = figures.map(Number);
  if (!parts.slice(0, -1).every(Number.isInteger) || parts.slice(1).some((part) => part >= 60)) return NaN;
  return ('SW'.includes(side) ? -1 : 1) * parts.reduce((sum, part, place) => sum + part / 60 ** place, 0);
}

function lonLatOf(text: string): LonLat {
  const [, lat, lon] = SIGNED.exec(text) ?? [];
  // Two whole numbers are more likely a part of a name, and 33 40.1 is a latitude alone.
  if (lat && lon) return /\./.test(text) && !/^[+-]?\d+ \d/.test(text) ? [Number(lon), Number(lat)] : [NaN, NaN];
  const { a, aSide = '', b, bSide = '' } = (LETTERS_AFTER.exec(text) ?? LETTERS_BEFORE.exec(text))?.groups ?? {};
  if (/^[NS][EW]$/.test(aSide + bSide)) return [degreesOf(b, bSide), degreesOf(a, aSide)];
  return /^[EW][NS]$/.test(aSide + bSide) ? [degreesOf(a, aSide), degreesOf(b, bSide)] : [NaN, NaN];
}

/** Takes out what only labels or spaces the figures, and spells the rest in one way. */
function tidy(typed: string): string {
  const plain = typed
    .toUpperCase()
    .replace(/[−–]/g, '-')
    .replace(/^\s*(?:POSITION|POSN?|PSN)\b[.:]?|[()]|(?<=[A-Z])\.\s*$/g, ' ')
    // In the other order, the labels stay, and nothing is read.
    .replace(/^\s*LAT(?:ITUDE)?[.:= ]*(.*?)(?:LONGITUDE|LONG?|LNG)[.:= ]*/, '$1 ')
    .replace(/[º˚]|(?<![A-Z])DEG(?:REES?)?(?![A-Z])/g, '°')
    .replace(/["”]|[′'’‘´]{2}|(?<![A-Z])SEC(?:ONDS?)?(?![A-Z])/g, '″')
    .replace(/['’‘´]|(?<![A-Z])MIN(?:UTES?)?(?![A-Z])/g, '′')
    .replace(/(?<![A-Z])(?:(N)ORTH|(S)OUTH|(E)AST|(W)EST)(?![A-Z])/g, '$1$2$3$4')
    .replace(/[;/]/g, ', ')
    // Charts and notices put the unit before the decimals, as in 40′.1.
    .replace(/(?<=\d)([°′″])[.·](\d+)/g, '.$2$1')
    .replace(/·/g, '.');
  // With no letters, a comma may part the two numbers, and a dash is a sign.
  if (!/[NSEW]/.test(plain)) return plain.replace(/°(?=\s*(?:,|$|[+-]?\d+\.\d+\s*°))/g, ' ');
  // Only an angle's last mark stays.
  return plain
    .replace(/(?<=\d),(?=\d)/g, '.')
    .replace(/[°:]|[′″](?=\s*\d)|(?<=\d)-(?=\d)|(?<=\d.*) - |,(?=[NSEW])/g, ' ')
    .replace(/\s+(?=[′″])/g, '');
}

export function parsePosition(typed: string): LonLat | undefined {
  const [lon, lat] = lonLatOf(tidy(typed).replace(/\s+/g, ' ').trim());
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? [lon, lat] : undefined;
}
