/** Reads zones from GeoJSON as mapping programs save it. */
import type { Geometry } from 'geojson';
import { countOf, countText } from '../geo/units';
import { hasStatus } from '../server/request';
import { askForCopy, IF_NEW, sendAny, type Notice } from './ask';
import { newZoneId, remarkOn } from './zones';

const MOST_NAMED = 5;
const SETTING = /^(rules|radius_m|min_alt_m|max_alt_m|schedule|no_new_tracks)$/;
const PLAIN_ID = /^(?=.*\p{L})[^/\p{C}]{1,64}$/u;

interface Feature {
  id?: unknown;
  geometry?: Geometry | null;
  properties?: Record<string, unknown> | null;
}

async function contentOf(file: Blob): Promise<{ given: (Feature | null)[]; crs: unknown }> {
  const bytes = await file.arrayBuffer();
  let content: (Feature & { features?: unknown; crs?: unknown }) | null;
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
  return { given: features as (Feature | null)[], crs: content?.crs };
}

function nameOf({ properties }: Feature): string | undefined {
  const alike = Object.entries(properties ?? {}).flatMap(([key, value]) => (/^name$/i.test(key) ? [value] : []));
  return [properties?.name, ...alike]
    .filter((value) => typeof value === 'string' || typeof value === 'number')
    .map(String)
    .find(Boolean);
}

/** What has passed through a shapefile has its properties' names in capitals. */
function propertiesOf({ properties }: Feature): Record<string, unknown> {
  const inForm = Object.entries(properties ?? {}).map(([key, value]): [string, unknown] => {
    const plain = key.trim().toLowerCase();
    return [SETTING.test(plain) && (properties?.[plain] ?? null) === null ? plain : key, value];
  });
  // Of two with one name, an empty one gives way.
  return Object.fromEntries([...inForm, ...inForm.filter(([, value]) => value !== null)]);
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

/**
 * A GeoPackage numbers its features, so GDAL moves their ids into a property. Other files have an `id` there too, which
 * may be a count or stand for a group.
 */
function withIdsRestored(given: (Feature | null)[], saved: Feature[]): (Feature | null)[] {
  const savedIds = new Set(saved.map(({ id }) => id));
  const uses = new Map<unknown, number>();
  const idOf = (feature: Feature | null) => (typeof feature?.id === 'string' ? feature.id : feature?.properties?.id);
  for (const id of given.map(idOf)) uses.set(id, (uses.get(id) ?? 0) + 1);
  return given.map((feature) => {
    const { id, ...properties } = feature?.properties ?? {};
    const isOwn = typeof id === 'string' && id === idOf(feature) && uses.get(id) === 1;
    return isOwn && (savedIds.has(id) || PLAIN_ID.test(id)) ? { ...feature, id, properties } : feature;
  });
}

/** Only a text id is kept, since programs number the features of every file alike. */
function zoneOf(given: Feature | null, index: number) {
  const feature = given ?? {};
  const name = nameOf(feature);
  const title = `feature ${index + 1}${name ? ` (${name})` : ''}`;
  const id = typeof feature.id === 'string' ? feature.id : newZoneId(name ?? '');
  const zone = { ...feature, id, geometry: shapeOf(feature, title), properties: { ...propertiesOf(feature), name } };
  return { zone, title: id === feature.id ? id : title };
}

function warningOf(zones: Feature[], fate: string): string[] {
  const names = zones.slice(0, MOST_NAMED).map((zone) => nameOf(zone) ?? String(zone.id));
  const rest = zones.length > MOST_NAMED ? ` and ${zones.length - MOST_NAMED} more` : '';
  return zones.length > 0 ? [`${fate}: ${names.join(', ')}${rest}.`] : [];
}

const isIdle = ({ properties }: Feature) =>
  !properties?.no_new_tracks && !(properties?.rules as unknown[] | null | undefined)?.length;

const marksOf = (zone: Feature) => [nameOf(zone) ?? [], JSON.stringify(zone.geometry)].flat();

/**
 * Takes a Feature or a FeatureCollection, whole or not at all, and returns a remark on it. It asks before it replaces or
 * doubles a zone. Those with no rule get `usualRule`, if that is given.
 */
export async function importZones(file: Blob, agrees: (question: string) => boolean, usualRule = ''): Promise<Notice> {
  const { given, crs } = await contentOf(file);
  const { copy, ifUnchanged } = await askForCopy<{ features: Feature[] }>('/v1/zones');
  const saved = copy.features;
  const read = withIdsRestored(given, saved).map(zoneOf);
  const features = read.map(({ zone }) =>
    usualRule && isIdle(zone) ? { ...zone, properties: { ...zone.properties, rules: [{ on: usualRule }] } } : zone,
  );
  const [ids, marks] = [new Set<unknown>(features.map(({ id }) => id)), new Set(features.flatMap(marksOf))];
  const replaced = saved.filter(({ id }) => ids.has(id));
  const doubled = saved.filter((zone) => !ids.has(zone.id) && marksOf(zone).some((mark) => marks.has(mark)));
  const warnings = [
    ...warningOf(replaced, 'The file replaces these zones, and all their rules'),
    ...warningOf(doubled, 'These zones stay, and the file adds others of the same name or shape'),
  ];
  if (warnings.length > 0 && !agrees([...warnings, 'Import it?'].join('\n'))) throw new Error('Nothing was imported.');
  try {
    const reply = await sendAny(
      'POST',
      '/v1/zones',
      { type: 'FeatureCollection', crs, features },
      replaced.length > 0 ? ifUnchanged : IF_NEW,
    );
    const [remark, idle] = [await remarkOn(reply), features.filter(isIdle).length];
    const silence = idle > 0 ? `, ${countText(idle)} with no rule to raise an alert` : '';
    return { text: `${countOf(features.length, 'zone')}${silence}. ${remark}`, bad: remark !== '' };
  } catch (error) {
    if (hasStatus(error, 412))
      throw new Error(
        'Nothing was imported: zones or watch lists have been changed meanwhile. Choose the file again.',
        { cause: error },
      );
    // A node blames a feature by its id, which the file may not have.
    if (error instanceof Error)
      for (const { zone, title } of read) error.message = error.message.replace(zone.id, () => title);
    throw error;
  }
}
