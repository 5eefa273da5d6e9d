/** Reads zones from GeoJSON as mapping programs save it. */
import type { Geometry } from 'geojson';
import { countOf } from '../geo/units';
import { askAny, IF_NEW, tellAny } from './ask';
import { newZoneId } from './zones';

const MOST_NAMED = 5;

interface Feature {
  id?: unknown;
  geometry?: Geometry | null;
  properties?: Record<string, unknown> | null;
}

async function featuresIn(file: Blob): Promise<(Feature | null)[]> {
  const bytes = await file.arrayBuffer();
  let content: (Feature & { features?: unknown }) | null;
  try {
    content = JSON.parse(new TextDecoder('utf-8', { fatal: true }).decode(bytes)) as typeof content;
  } catch (cause) {
    const fault =
      cause instanceof SyntaxError ? `is not GeoJSON. ${cause.message}` : 'is not in UTF-8. Save it in that encoding.';
    throw new Error(`Nothing was imported: the file ${fault}`, { cause });
  }
  const features = content?.features ?? [content];
  if (!Array.isArray(features) || features.length === 0)
    throw new Error('Nothing was imported: the file has no features.');
  return features as (Feature | null)[];
}

function nameOf({ properties }: Feature): string | undefined {
  const alike = Object.entries(properties ?? {}).flatMap(([key, value]) => (/^name$/i.test(key) ? [value] : []));
  return [properties?.name, ...alike]
    .filter((value) => typeof value === 'string' || typeof value === 'number')
    .map(String)
    .find(Boolean);
}

function shapeOf({ geometry }: Feature, title: string): Geometry {
  if (!geometry) throw new Error(`Nothing was imported: ${title} has no geometry.`);
  if (geometry.type !== 'MultiLineString') return geometry;
  const [line, ...others] = geometry.coordinates;
  if (line && others.length === 0) return { type: 'LineString', coordinates: line };
  throw new Error(
    `Nothing was imported: ${title} has ${countOf(geometry.coordinates.length, 'line')}, and a zone has one. Split it into single parts.`,
  );
}

/** Only a text id is kept, since programs number the features of every file alike. */
function zoneOf(given: Feature | null, index: number) {
  const feature = given ?? {};
  const name = nameOf(feature);
  const title = `feature ${index + 1}${name ? ` (${name})` : ''}`;
  const id = typeof feature.id === 'string' ? feature.id : newZoneId(name ?? '');
  const zone = { ...feature, id, geometry: shapeOf(feature, title), properties: { ...feature.properties, name } };
  return { zone, title: id === feature.id ? id : title };
}

function warningOf(zones: Feature[], fate: string): string[] {
  const names = zones.slice(0, MOST_NAMED).map((zone) => nameOf(zone) ?? String(zone.id));
  const rest = zones.length > MOST_NAMED ? ` and ${zones.length - MOST_NAMED} more` : '';
  return zones.length > 0 ? [`${fate}: ${names.join(', ')}${rest}.`] : [];
}

const marksOf = (zone: Feature) => [nameOf(zone) ?? [], JSON.stringify(zone.geometry)].flat();

/** Takes a Feature or a FeatureCollection, whole or not at all. It asks before it replaces or doubles a zone. */
export async function importZones(file: Blob, agrees: (question: string) => boolean): Promise<void> {
  const read = (await featuresIn(file)).map(zoneOf);
  const features = read.map(({ zone }) => zone);
  const [ids, marks] = [new Set<unknown>(features.map(({ id }) => id)), new Set(features.flatMap(marksOf))];
  const { features: saved } = await askAny<{ features: Feature[] }>('/v1/zones');
  const replaced = saved.filter(({ id }) => ids.has(id));
  const doubled = saved.filter((zone) => !ids.has(zone.id) && marksOf(zone).some((mark) => marks.has(mark)));
  const warnings = [
    ...warningOf(replaced, 'The file replaces these zones, and all their rules'),
    ...warningOf(doubled, 'These zones stay, and the file adds others of the same name or shape'),
  ];
  if (warnings.length > 0 && !agrees([...warnings, 'Import it?'].join('\n'))) throw new Error('Nothing was imported.');
  try {
    await tellAny('POST', '/v1/zones', { type: 'FeatureCollection', features }, replaced.length > 0 ? {} : IF_NEW);
  } catch (error) {
    // A node blames a feature by its id, which the file may not have.
    if (error instanceof Error)
      for (const { zone, title } of read) error.message = error.message.replace(zone.id, () => title);
    throw error;
  }
}
