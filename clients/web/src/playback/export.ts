import type { Feature, Geometry } from 'geojson';
import { lonNear } from '../geo/mercator';
import type { TrailPoint } from '../server/shapes';
import type { Excerpt } from './excerpt';
import { namesAt } from './recording';

const iso = (timeMs: number) => new Date(timeMs).toISOString();

/** Quoted, with an apostrophe before anything that a spreadsheet would run as a formula. */
function textCell(text = ''): string {
  const inert = /^(\s*[=+\-@\uff1d\uff0b\uff0d\uff20]|[\t\r\n])/.test(text) ? `'${text}` : text;
  return text === '' ? '' : `"${inert.replaceAll('"', '""')}"`;
}

/**
 * One row for each position. It has the emergency in which the track was at any time until its next row, with the
 * true times. The byte order mark makes spreadsheets read names as UTF-8.
 */
function* csv(tracks: Excerpt[], isExercise: boolean): Generator<string> {
  yield '\ufefftrack,time,lat,lon,speed_mps,course_deg,alt_m,kind,identity,name,callsign,emergency,';
  yield `emergency_from,emergency_to,before_period,crossing${isExercise ? ',exercise' : ''}\r\n`;
  for (const recorded of tracks) {
    yield recorded.points
      .map(([time, ...rest], index) => {
        const { identity, name, callsign } = namesAt(recorded, time);
        const [sinceMs, untilMs] = [index === 0 ? 0 : time, recorded.points[index + 1]?.[0] ?? Infinity];
        const spells = recorded.emergencies?.filter(({ from, to }) => from < untilMs && sinceMs <= to) ?? [];
        const times = [spells[0]?.from, spells.at(-1)?.to].map((each) => each && iso(each)).join();
        const texts = [recorded.kind, identity, name, callsign, spells[0]?.emergency].map(textCell).join();
        const marks = [recorded.beforePeriod && index === 0, recorded.farEnds?.has(time) ?? false].join();
        return `${textCell(recorded.track)},${iso(time)},${rest.slice(0, 5).join()},${texts},${times},${marks}${isExercise ? ',true' : ''}\r\n`;
      })
      .join('');
  }
}

type Vertex = [time: number, lat: number, lon: number];

/** A line is cut where it crosses the antimeridian, as RFC 7946 asks. */
function partsOf(points: TrailPoint[]): Vertex[][] {
  const parts: Vertex[][] = [[]];
  for (const [index, [time, lat, lon]] of points.entries()) {
    const [lastTime, lastLat, lastLon] = points[index - 1] ?? [time, lat, lon];
    if (Math.abs(lon - lastLon) > 180) {
      const edge = Math.sign(lastLon) * 180;
      const share = (edge - lastLon) / (lonNear(lon, lastLon) - lastLon) || 0;
      const [crossTime, crossLat] = [lastTime + share * (time - lastTime), lastLat + share * (lat - lastLat)];
      parts.at(-1)?.push([crossTime, crossLat, edge]);
      parts.push([[crossTime, crossLat, -edge]]);
    }
    parts.at(-1)?.push([time, lat, lon]);
  }
  return parts;
}

function geometryOf(parts: Vertex[][]): Geometry {
  const lines = parts.map((part) => part.map(([, lat, lon]) => [lon, lat]));
  const [line = []] = lines;
  if (lines.length > 1) return { type: 'MultiLineString', coordinates: lines };
  return line.length > 1 ? { type: 'LineString', coordinates: line } : { type: 'Point', coordinates: line[0] ?? [] };
}

/** One feature for each track, as of its last position in the area, with the times of all its positions in `coordTimes`. */
function* geojson(tracks: Excerpt[], isExercise: boolean): Generator<string> {
  const exercise = isExercise || undefined;
  yield '{"type":"FeatureCollection","features":[\n';
  for (const [index, { points, beforePeriod, farEnds, former_names, ...named }] of tracks.entries()) {
    const parts = partsOf(points);
    const [time, lat, lon, speed_mps, course_deg, alt] =
      points.findLast(([each]) => !farEnds?.has(each)) ?? points.at(-1) ?? [];
    const last = { time, lat, lon, speed_mps, course_deg, alt_m: alt ?? undefined };
    const coordTimes = parts.flat().map(([each]) => iso(each));
    const { name, callsign } = former_names?.find(({ to }) => (time ?? 0) <= to) ?? named;
    const crossings = named.crossings?.map(({ from, to }) => ({ from, to }));
    const feature: Feature = {
      type: 'Feature',
      properties: { ...named, name, callsign, ...last, crossings, before_period: beforePeriod, coordTimes, exercise },
      geometry: geometryOf(parts),
    };
    yield `${index === 0 ? '' : ',\n'}${JSON.stringify(feature)}`;
  }
  yield '\n]}\n';
}

const FORMATS = {
  csv: { write: csv, type: 'text/csv' },
  geojson: { write: geojson, type: 'application/geo+json' },
};
export type ExportFormat = keyof typeof FORMATS;

export function exportTracks(tracks: Excerpt[], format: ExportFormat, isExercise = false): Blob {
  const { write, type } = FORMATS[format];
  return new Blob([...write(tracks, isExercise)], { type });
}
