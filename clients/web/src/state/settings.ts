/** What an officer has chosen to see, and its spelling in the page's address. */
import type { PaletteName } from '../map/palette';
import { NO_FILTER, type Filter } from '../picture/filter';
import { KINDS } from '../picture/track';
import type { Period } from '../playback/history';

export const PAGES = ['live', 'playback', 'health'] as const;
export type Page = (typeof PAGES)[number];

export interface Settings {
  page: Page;
  at?: { lon: number; lat: number; zoom: number };
  selectedId: string;
  filter: Filter;
  palette: PaletteName;
  labels: boolean;
  vectors: boolean;
  list: boolean;
  /** The period that playback covers. */
  period?: Period;
  /** Where the playhead stands in it. */
  momentMs?: number;
}

export const MAX_ZOOM = 19;
const LAST_DATE_MS = Date.UTC(9999, 11, 31);

const isDate = (timeMs = NaN) => 0 <= timeMs && timeMs <= LAST_DATE_MS;

/** Why a period cannot be played; empty if it can. */
export function faultOf({ fromMs, toMs }: Period): string {
  if (!isDate(fromMs) || !isDate(toMs))
    return 'Write a time as 2027-01-31 23:59:00. A year has four digits, and is 1970 or later.';
  return fromMs < toMs ? '' : 'A period must end after it begins.';
}

function numbersOf(text: string | null): number[] {
  const numbers = (text ?? '').split(',').map((part) => (part.trim() === '' ? NaN : Number(part)));
  return numbers.every(Number.isFinite) ? numbers : [];
}

/** Whatever is missing or malformed takes its default. */
export function parseSettings(fragment: string): Settings {
  const fields = new URLSearchParams(fragment.replace(/^#/, ''));
  const [lat = NaN, lon = NaN, zoom = NaN] = numbersOf(fields.get('at'));
  const [fromMs = NaN, toMs = NaN] = numbersOf(fields.get('period'));
  const kinds = fields.get('kinds')?.split(',');
  const track = fields.get('track') ?? '';
  return {
    page: PAGES.find((page) => page === fields.get('page')) ?? 'live',
    at: Math.abs(lat) <= 90 && Math.abs(lon) <= 360 && zoom >= 0 && zoom <= MAX_ZOOM ? { lon, lat, zoom } : undefined,
    selectedId: /^[0-9a-f]{1,16}$/.test(track) ? track : '',
    filter: {
      kinds: KINDS.filter((kind) => kinds?.includes(kind) ?? true),
      minKnots: numbersOf(fields.get('min-kn'))[0] ?? NO_FILTER.minKnots,
      maxKnots: numbersOf(fields.get('max-kn'))[0] ?? NO_FILTER.maxKnots,
      noTransponderOnly: fields.get('no-transponder') === 'on',
      plots: fields.get('plots') === 'on',
    },
    palette: fields.get('palette') === 'night' ? 'night' : 'day',
    labels: fields.get('labels') !== 'off',
    vectors: fields.get('vectors') !== 'off',
    list: fields.get('list') !== 'off',
    period: faultOf({ fromMs, toMs }) ? undefined : { fromMs, toMs },
    momentMs: numbersOf(fields.get('moment')).find(isDate),
  };
}

export function formatSettings({
  page,
  at,
  selectedId,
  filter,
  palette,
  labels,
  vectors,
  list,
  period,
  momentMs,
}: Settings) {
  const fields = [
    page !== 'live' && `page=${page}`,
    at && `at=${at.lat.toFixed(5)},${at.lon.toFixed(5)},${at.zoom.toFixed(2)}`,
    selectedId && `track=${selectedId}`,
    filter.kinds.length < KINDS.length && `kinds=${filter.kinds.join()}`,
    filter.minKnots > 0 && `min-kn=${filter.minKnots}`,
    filter.maxKnots < Infinity && `max-kn=${filter.maxKnots}`,
    filter.noTransponderOnly && 'no-transponder=on',
    filter.plots && 'plots=on',
    palette !== 'day' && `palette=${palette}`,
    !labels && 'labels=off',
    !vectors && 'vectors=off',
    !list && 'list=off',
    period && page === 'playback' && `period=${period.fromMs},${period.toMs}`,
    momentMs && page === 'playback' && `moment=${Math.round(momentMs)}`,
  ];
  return `#${fields.filter(Boolean).join('&')}`;
}
