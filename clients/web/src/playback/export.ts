import type { Feature } from 'geojson';
import type { RecordedTrack } from '../server/shapes';
import { emergencyAt, namesAt, positionsOf } from './recording';

const iso = (timeMs: number) => new Date(timeMs).toISOString();

/** Quoted, with an apostrophe before anything that a spreadsheet would run as a formula. */
function textCell(text = ''): string {
  const inert = /^(\s*[=+\-@\uff1d\uff0b\uff0d\uff20]|[\t\r\n])/.test(text) ? `'${text}` : text;
  return text === '' ? '' : `"${inert.replaceAll('"', '""')}"`;
}

/** One row for each position. The byte order mark makes spreadsheets read names as UTF-8. */
function* csv(tracks: RecordedTrack[]): Generator<string> {
  yield '\ufefftrack,time,lat,lon,speed_mps,course_deg,alt_m,kind,identity,name,callsign,emergency\r\n';
  for (const recorded of tracks) {
    yield recorded.points
      .map(([time, ...rest]) => {
        const { identity, name, callsign } = namesAt(recorded, time);
        const texts = [recorded.kind, identity, name, callsign, emergencyAt(recorded, time)].map(textCell).join();
        return `${textCell(recorded.track)},${iso(time)},${rest.slice(0, 5).join()},${texts}\r\n`;
      })
      .join('');
  }
}

/** One feature for each track, with the times of its positions in `coordTimes`. */
function* geojson(tracks: RecordedTrack[]): Generator<string> {
  yield '{"type":"FeatureCollection","features":[\n';
  for (const [index, { points, ...named }] of tracks.entries()) {
    const coordinates = points.map(([, lat, lon]) => [lon, lat]);
    const [only = []] = coordinates;
    const feature: Feature = {
      type: 'Feature',
      properties: { ...named, coordTimes: points.map(([time]) => iso(time)) },
      geometry: coordinates.length === 1 ? { type: 'Point', coordinates: only } : { type: 'LineString', coordinates },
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

export function exportTracks(tracks: RecordedTrack[], format: ExportFormat): Blob {
  const { write, type } = FORMATS[format];
  return new Blob([...write(tracks.map((track) => ({ ...track, points: positionsOf(track) })))], { type });
}
