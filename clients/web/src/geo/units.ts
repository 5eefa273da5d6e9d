/** Figures as a mariner reads them. */
import { lonNear, type LonLat } from './mercator';

const NAUTICAL_MILE_M = 1852;
const FOOT_M = 0.3048;
export const KNOT_MPS = NAUTICAL_MILE_M / 3600;

export const countText = (count: number) => Math.round(count).toLocaleString('en-US');

export function knotsText(mps: number): string {
  const knots = mps / KNOT_MPS;
  return knots.toFixed(knots < 100 ? 1 : 0);
}

export const speedText = (mps: number) => `${knotsText(mps)} kn`;

export const bearingText = (degrees: number) => `${String(Math.round(degrees) % 360).padStart(3, '0')}°`;

export const altitudeText = (metres: number) => `${countText(metres / FOOT_M)} ft`;

export function rangeText(metres: number): string {
  const miles = metres / NAUTICAL_MILE_M;
  const text = `${miles.toFixed(miles < 10 ? 2 : 1)} NM`;
  return miles < 1 ? `${text} (${countText(metres)} m)` : text;
}

function degreesAndMinutes(degrees: number, digits: number, positive: string, negative: string): string {
  const thousandths = Math.round(Math.abs(degrees) * 60_000);
  const whole = String(Math.floor(thousandths / 60_000)).padStart(digits, '0');
  const minutes = ((thousandths % 60_000) / 1000).toFixed(3).padStart(6, '0');
  return `${whole}°${minutes}′${degrees < 0 ? negative : positive}`;
}

export const positionText = ([lon, lat]: LonLat) =>
  `${degreesAndMinutes(lat, 2, 'N', 'S')} ${degreesAndMinutes(lonNear(lon, 0), 3, 'E', 'W')}`;

export function durationText(ms: number): string {
  const seconds = Math.max(0, Math.floor(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

export const clockText = (timeMs: number) => `${new Date(timeMs).toISOString().slice(11, 19)} UTC`;

export const dateText = (timeMs: number) => `${new Date(timeMs).toISOString().slice(0, 10)} ${clockText(timeMs)}`;

/** The reverse of `dateText`, with or without the seconds and "UTC". NaN for anything else, such as the 30th of February. */
export function parseDate(text: string): number {
  const [, day, clock, seconds = ':00'] =
    /^(\d{4}-\d\d-\d\d)[ T]+(\d\d:\d\d)(:\d\d)? *(?:UTC|Z)?$/i.exec(text.trim()) ?? [];
  const timeMs = Date.parse(`${day}T${clock}${seconds}Z`);
  return !Number.isNaN(timeMs) && dateText(timeMs) === `${day} ${clock}${seconds} UTC` ? timeMs : NaN;
}

export const countOf = (count: number, noun: string) => `${countText(count)} ${noun}${count === 1 ? '' : 's'}`;
