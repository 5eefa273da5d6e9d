import type { FeatureCollection, MultiPolygon } from 'geojson';
import { feature } from 'topojson-client';
import type { GeometryCollection, Topology } from 'topojson-specification';
import landUrl from 'world-atlas/land-10m.json?url';
import { landShapes } from './shapes';

/** The bundled coastline: Natural Earth at 1:10 million. */
export async function worldCoastline(): Promise<FeatureCollection> {
  const atlas = (await (await fetch(landUrl)).json()) as Topology<{ land: GeometryCollection }>;
  const parts = feature(atlas, atlas.objects.land).features.map(({ geometry }) => geometry as MultiPolygon);
  return landShapes({ type: 'MultiPolygon', coordinates: parts.flatMap((part) => part.coordinates) });
}
