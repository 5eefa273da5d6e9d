/** Areas as GeoJSON that a flat map draws correctly across the antimeridian. */
import type { Feature, FeatureCollection, GeoJsonProperties, MultiPolygon, Position } from 'geojson';
import { lonNear, type LonLat } from '../geo/mercator';
import type { Overloaded } from '../picture/frames';
import type { Cell } from '../server/shapes';
import { nodeColour } from './palette';

/** Shifts longitudes by whole turns so that no step crosses the map. */
export function unwrapped(line: readonly Position[], startNear = line[0]?.[0] ?? 0): LonLat[] {
  let previous = startNear;
  return line.map(([lon = 0, lat = 0]) => [(previous = lonNear(lon, previous)), lat]);
}

/** A closed, unwrapped ring. One that circles a pole is closed over that pole. */
function flatRing(ring: readonly Position[], startNear?: number): LonLat[] {
  const flat = unwrapped([...ring, ...ring.slice(0, 1)], startNear);
  const [first, last] = [flat[0], flat.at(-1)];
  if (!first || !last || Math.abs(first[0] - last[0]) < 180) return flat;
  const pole = Math.sign(first[1]) * 90;
  return [...flat, [last[0], pole], [first[0], pole], first];
}

function area([outer = [], ...holes]: Position[][], properties: GeoJsonProperties = {}): Feature {
  const shell = flatRing(outer);
  const middle = shell.reduce((sum, [lon]) => sum + lon, 0) / shell.length;
  const coordinates = [shell, ...holes.map((hole) => flatRing(hole, middle))];
  return { type: 'Feature', properties, geometry: { type: 'Polygon', coordinates } };
}

const collection = (features: Feature[]): FeatureCollection => ({ type: 'FeatureCollection', features });

export const landShapes = (land: MultiPolygon) => collection(land.coordinates.map((rings) => area(rings)));

export const staleShapes = (rings: LonLat[][]) => collection(rings.map((ring) => area([ring])));

export const overloadedShapes = (areas: Overloaded[]) =>
  collection(areas.map(({ ring, state }) => area([ring], { state })));

/** Each cell in its worker's colour, and the deeper the busier it is. */
export function cellShapes(cells: Cell[]): FeatureCollection {
  const busiest = cells.reduce((most, cell) => Math.max(most, cell.load), 1);
  return collection(
    cells.map(({ ring, worker, load }) =>
      area([ring], {
        colour: nodeColour(worker),
        opacity: 0.08 + 0.72 * Math.sqrt(load / busiest),
      }),
    ),
  );
}
