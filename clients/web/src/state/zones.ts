import { computed } from '@preact/signals';
import type { LineString, MultiPolygon, Point, Polygon } from 'geojson';
import { bboxOf } from '../geo/mercator';
import { poll } from '../server/polling';
import { tellAny } from './ask';
import { editCount } from './sectors';
import { camera } from './store';

export const MOST_ZONES_SHOWN = 300;

export type Rule = { on: string } & Record<string, unknown>;

export interface Zone {
  id: string;
  geometry: Point | LineString | Polygon | MultiPolygon;
  properties: { name?: string; radius_m?: number; rules?: Rule[] };
}

const answer = poll<{ features: Zone[] }>(
  () => camera.value !== undefined && `/v1/zones?bbox=${bboxOf(camera.value).join()}&limit=${MOST_ZONES_SHOWN}`,
  15_000,
  editCount,
);
let shown = '[]';
/** The last ones stay while the map moves. As text, so that it is drawn again only when they differ. */
const text = computed(() => (shown = answer.value.reply ? JSON.stringify(answer.value.reply.features) : shown));
export const zones = computed(() => JSON.parse(text.value) as Zone[]);

const pathOf = (id: string) => `/v1/zones/${encodeURIComponent(id)}`;

export const saveZone = ({ id, geometry, properties }: Zone) =>
  tellAny('PUT', pathOf(id), { type: 'Feature', geometry, properties });
export const deleteZone = ({ id }: Zone) => tellAny('DELETE', pathOf(id));

/** The random end keeps a new zone from replacing one of the same name that is out of view. */
export const newZoneId = (name: string) =>
  `${
    name
      .toLowerCase()
      .match(/[a-z0-9]+/g)
      ?.join('-')
      .slice(0, 40) ?? 'zone'
  }-${Math.random().toString(36).slice(2, 6)}`;

type Imported = Pick<Zone, 'geometry'> & { id?: unknown; properties?: Zone['properties'] | null };

/** Takes a Feature or a FeatureCollection, whole or not at all. Only a text id is kept, since programs number the features of every file alike. */
export async function importZones(file: Blob): Promise<void> {
  const content = JSON.parse(await file.text()) as Imported & { features?: Imported[] };
  const features = (content.features ?? [content]).map((each) => ({
    ...each,
    id: typeof each.id === 'string' ? each.id : newZoneId(each.properties?.name ?? ''),
  }));
  await tellAny('POST', '/v1/zones', { type: 'FeatureCollection', features });
}
