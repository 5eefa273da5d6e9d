import { computed } from '@preact/signals';
import type { LineString, MultiPolygon, Point, Polygon } from 'geojson';
import { bboxOf } from '../geo/mercator';
import { poll } from '../server/polling';
import { hasStatus } from '../server/request';
import { askForCopy, sendAny, type Condition } from './ask';
import { editCount } from './sectors';
import { camera } from './store';

export const MOST_ZONES_SHOWN = 300;

export type Rule = { on: string } & Record<string, unknown>;

export interface Zone {
  id: string;
  geometry: Point | LineString | Polygon | MultiPolygon;
  properties: {
    name?: string;
    radius_m?: number;
    rules?: Rule[];
    /** It is a radar mask: for all sensors, or for those named. */
    no_new_tracks?: boolean | string[];
    min_alt_m?: number;
    max_alt_m?: number;
    schedule?: Record<string, unknown>;
  };
}

/** A zone in the form. One that is not saved yet has no id, and no condition. */
export interface Draft extends Zone {
  ifUnchanged?: Condition;
}

const withoutNulls = <T extends object>(given: T) =>
  Object.fromEntries(Object.entries(given).filter(([, value]) => value !== null)) as T;

/** GeoJSON lets a feature have no properties, and mapping programs write null for an empty one. */
function withProperties(zone: Zone): Zone {
  const { name, radius_m, rules, ...others } = { ...zone.properties };
  return { ...zone, properties: { ...others, ...withoutNulls({ name, radius_m, rules: rules?.map(withoutNulls) }) } };
}

const answer = poll<{ features: Zone[] }>(
  () => camera.value !== undefined && `/v1/zones?bbox=${bboxOf(camera.value).join()}&limit=${MOST_ZONES_SHOWN}`,
  15_000,
  editCount,
);
let shown = '[]';
/** The last ones stay while the map moves. As text, so that it is drawn again only when they differ. */
const text = computed(() => (shown = answer.value.reply ? JSON.stringify(answer.value.reply.features) : shown));
export const zones = computed(() => (JSON.parse(text.value) as Zone[]).map(withProperties));

const pathOf = (id: string) => `/v1/zones/${encodeURIComponent(id)}`;

/** The zone as it is now. The map's copy may be old. */
export async function draftOf({ id }: Zone): Promise<Draft> {
  const { copy, ifUnchanged } = await askForCopy<Zone>(pathOf(id));
  return { ...withProperties(copy), ifUnchanged };
}

const write = (method: string, { id, ifUnchanged }: Draft, feature?: object) =>
  sendAny(method, pathOf(id), feature, ifUnchanged).catch((error: unknown) => {
    if (!hasStatus(error, 412)) throw error;
    throw new Error('Not saved: this zone has been changed or deleted since you opened it. Cancel, and open it again.');
  });

/** What a supervisor should know of zones that have been saved, if anything. */
export async function remarkOn(saved: Response): Promise<string> {
  const { unknown_keys: keys = [] } = (await saved.json().catch(() => ({}))) as { unknown_keys?: string[] };
  const names = keys.map((key) => key.replace(/^properties\./, '')).join(', ');
  return names && `These keys are unknown to Harbor Watch, and have no effect: ${names}.`;
}

export const saveZone = (zone: Draft) =>
  write('PUT', zone, { type: 'Feature', geometry: zone.geometry, properties: zone.properties }).then(remarkOn);
export const deleteZone = (zone: Draft) => write('DELETE', zone).then(() => '');

/** The random end keeps a new zone from replacing one of the same name that is out of view. */
export const newZoneId = (name: string) =>
  `${
    name
      .toLowerCase()
      .match(/[a-z0-9]+/g)
      ?.join('-')
      .slice(0, 40) ?? 'zone'
  }-${crypto.getRandomValues(new BigUint64Array(1))[0]?.toString(36)}`;
