import type { Feature, FeatureCollection, Geometry } from 'geojson';
import type { ExpressionSpecification, LayerSpecification } from 'maplibre-gl';
import type { Ring } from '../alerts/rings';
import { fixesOf, halfWidthDeg, newestOfEach, REACH_M, type Bearing } from '../geo/bearings';
import type { LonLat } from '../geo/mercator';
import { placeFrom } from '../geo/range';
import { bearingText, durationText, positionText } from '../geo/units';
import { titleOf } from '../picture/track';
import type { LastKnown } from '../state/clues';
import { PALETTES, type PaletteName } from './palette';

const FADING_MS = 120_000;
const STEPS = [0, 0.25, 0.5, 0.75, 1];

type Colour = string | ExpressionSpecification;

const collection = (features: Feature[]): FeatureCollection => ({ type: 'FeatureCollection', features });
const feature = (geometry: Geometry, properties = {}): Feature => ({ type: 'Feature', geometry, properties });
const ring = (coordinates: LonLat, radiusPx: number, name = '') =>
  feature({ type: 'Point', coordinates }, { radiusPx, name });

const ray = ({ lon, lat, bearing_deg }: Bearing, offDeg = 0) =>
  STEPS.map((share) => placeFrom([lon, lat], bearing_deg + offDeg, share * REACH_M));

export function bearingShapes(all: Bearing[], marked: LonLat[], nowMs: number): FeatureCollection {
  const newest = newestOfEach(all);
  const lines = all.map((each) =>
    feature(
      { type: 'LineString', coordinates: ray(each) },
      {
        opacity: Math.min(1, Math.max(0, 1 - (nowMs - each.time) / FADING_MS)) * (newest.includes(each) ? 1 : 0.4),
        name: newest.includes(each)
          ? `${each.sensor} ${bearingText((each.bearing_deg + 360) % 360)}, ${durationText(nowMs - each.time)} ago`
          : '',
      },
    ),
  );
  const wedges = newest.map((each) =>
    feature({
      type: 'Polygon',
      coordinates: [[...ray(each, -halfWidthDeg(each)), ...ray(each, halfWidthDeg(each)).reverse()]],
    }),
  );
  const crossings = fixesOf(all).map(({ place, time }) =>
    ring(place, 5, `Fix ${positionText(place)}, ${durationText(nowMs - time)} ago`),
  );
  return collection([...wedges, ...lines, ...marked.map((place) => ring(place, 15)), ...crossings]);
}

/** An aid to navigation stays where it is, so it needs no age. */
export const lastKnownShapes = (all: LastKnown[], nowMs: number) =>
  collection(
    all.map(({ identity, name = '', time, lon, lat }) => {
      const title = titleOf({ id: '', identity, name });
      return /^mmsi:99\d{7}$/.test(identity)
        ? ring([lon, lat], 3, title)
        : ring([lon, lat], 6, `${title}, last known ${durationText(nowMs - time)} ago`);
    }),
  );

/** The places of calls, and the position that the officer has searched for. */
export function callShapes(rings: Ring[], sought?: LonLat): FeatureCollection {
  const calls = rings.map(({ place, ...rest }) =>
    feature({ type: 'Point', coordinates: place }, { radiusPx: 7, ...rest }),
  );
  return collection(sought ? [...calls, ring(sought, 4, positionText(sought))] : calls);
}

export function clueLayers(paletteName: PaletteName): LayerSpecification[] {
  const { accent, alarm, faded, water } = PALETTES[paletteName];
  const is = (type: string): ExpressionSpecification => ['==', ['geometry-type'], type];
  const byGravity: Colour = ['case', ['to-boolean', ['get', 'isGrave']], alarm, accent];
  const rings = (source: string, colour: Colour): LayerSpecification => ({
    id: `${source}-rings`,
    type: 'circle',
    source,
    filter: is('Point'),
    paint: {
      'circle-opacity': 0,
      'circle-radius': ['get', 'radiusPx'],
      'circle-stroke-color': colour,
      'circle-stroke-width': 1.5,
    },
  });
  const names = (source: string, colour: Colour, type: 'Point' | 'LineString'): LayerSpecification => ({
    id: `${source}-${type}-names`,
    type: 'symbol',
    source,
    filter: is(type),
    layout: {
      'text-field': ['to-string', ['get', 'name']],
      'text-font': ['sans-serif'],
      'text-size': 12,
      'text-anchor': 'top',
      'text-offset': [0, 0.6],
      'symbol-placement': type === 'Point' ? 'point' : 'line',
    },
    paint: { 'text-color': colour, 'text-halo-color': water, 'text-halo-width': 1.5 },
  });
  const source = 'bearings';
  return [
    rings('last-known', faded),
    names('last-known', faded, 'Point'),
    {
      id: 'wedges',
      type: 'fill',
      source,
      filter: is('Polygon'),
      paint: { 'fill-color': accent, 'fill-opacity': 0.07 },
    },
    {
      id: 'bearings',
      type: 'line',
      source,
      filter: is('LineString'),
      paint: { 'line-color': accent, 'line-width': 1.5, 'line-opacity': ['get', 'opacity'] },
    },
    rings(source, accent),
    names(source, accent, 'LineString'),
    names(source, accent, 'Point'),
    rings('calls', byGravity),
    names('calls', byGravity, 'Point'),
  ];
}
