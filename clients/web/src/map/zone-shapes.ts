import type { Feature, FeatureCollection, Geometry, Position } from 'geojson';
import { lonNear, unitsPerMetre, worldPx, type LonLat } from '../geo/mercator';
import type { Sector } from '../server/shapes';
import type { Zone } from '../state/zones';

const collection = (features: Feature[]): FeatureCollection => ({ type: 'FeatureCollection', features });
const feature = (geometry: Geometry, properties = {}): Feature => ({ type: 'Feature', geometry, properties });

type Nested = Position | Nested[];

/** An edge takes the shorter way round the Earth, which the map draws only if its longitudes go on past 180°. */
function unwrapped<T extends Nested>(nested: T, near: number): T {
  const [lon, lat] = nested;
  return (
    typeof lon === 'number' ? [lonNear(lon, near), lat] : (nested as Nested[]).map((each) => unwrapped(each, near))
  ) as T;
}

export const zoneShapes = (zones: Zone[]) =>
  collection(
    zones.map(({ id, geometry, properties: { name = id, radius_m = 0 } }) => {
      const [lon = 0, lat = 0] = geometry.coordinates.flat(3);
      const shape = { ...geometry, coordinates: unwrapped(geometry.coordinates, lon) } as Geometry;
      return feature(shape, { name, radiusPx: radius_m * unitsPerMetre(lat) * worldPx(0) });
    }),
  );

export const sectorShapes = (sectors: Sector[]) =>
  collection(
    sectors.map(({ name, corners, held }) =>
      feature(
        { type: 'LineString', coordinates: unwrapped([...corners, ...corners.slice(0, 1)], corners[0]?.[0] ?? 0) },
        { name: `${name}: ${held?.by ?? 'nobody'}` },
      ),
    ),
  );

export const sketchShapes = (coordinates: LonLat[]) =>
  collection([feature({ type: coordinates.length > 1 ? 'LineString' : 'MultiPoint', coordinates })]);
