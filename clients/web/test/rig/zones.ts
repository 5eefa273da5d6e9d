import type { Cluster } from './cluster';

export const circle = (id: string | undefined, lat: number, lon: number, properties: object) => ({
  type: 'Feature',
  id,
  geometry: { type: 'Point', coordinates: [lon, lat] },
  properties: { radius_m: 500, ...properties },
});

export const saveZones = (cluster: Cluster, ...features: object[]) =>
  cluster.save('/v1/zones', JSON.stringify({ type: 'FeatureCollection', features }));
