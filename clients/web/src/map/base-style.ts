/** What lies under the tracks: sea, land, the operator's own map, stale and overloaded areas, and cells. */
import type { FeatureCollection } from 'geojson';
import type { ExpressionSpecification, LayerSpecification, StyleSpecification } from 'maplibre-gl';
import type { MapSetting } from '../server/shapes';
import { clueLayers } from './clue-shapes';
import { PALETTES, type PaletteName } from './palette';

/** The GeoJSON sources, whose data is set apart from the style. */
export const SOURCES = [
  'world',
  'own',
  'stale',
  'overloaded',
  'cells',
  'zones',
  'sectors',
  'sketch',
  'bearings',
  'last-known',
  'calls',
] as const;
export type SourceName = (typeof SOURCES)[number];

export const NO_FEATURES: FeatureCollection = { type: 'FeatureCollection', features: [] };

const RED = [225, 50, 45];
const AMBER = [230, 135, 0];

const isLand: ExpressionSpecification = ['==', ['get', 'kind'], 'land'];
const isPoint: ExpressionSpecification = ['==', ['geometry-type'], 'Point'];

/** So many times a zone's radius, which is given in pixels at zoom 0. */
const radii = (count: number): ExpressionSpecification => [
  'interpolate',
  ['exponential', 2],
  ['zoom'],
  0,
  ['*', ['get', 'radiusPx'], count],
  20,
  ['*', ['get', 'radiusPx'], count * 2 ** 20],
];

function zoneLayers(paletteName: PaletteName): LayerSpecification[] {
  const { drone: zone, faded: sector, accent, water } = PALETTES[paletteName];
  const opacity = 0.12;
  const is = (type: string): ExpressionSpecification => ['==', ['geometry-type'], type];
  const names = (source: SourceName, colour: string, placement: 'point' | 'line'): LayerSpecification => ({
    id: `${source}-names`,
    type: 'symbol',
    source,
    layout: {
      'text-field': ['to-string', ['get', 'name']],
      'text-font': ['sans-serif'],
      'text-size': 12,
      'symbol-placement': placement,
    },
    paint: { 'text-color': colour, 'text-halo-color': water, 'text-halo-width': 1.5 },
  });
  return [
    {
      id: 'zones',
      type: 'fill',
      source: 'zones',
      filter: is('Polygon'),
      paint: { 'fill-color': zone, 'fill-opacity': opacity },
    },
    {
      id: 'zone-circles',
      type: 'circle',
      source: 'zones',
      filter: isPoint,
      paint: { 'circle-color': zone, 'circle-opacity': opacity, 'circle-radius': radii(1) },
    },
    {
      id: 'zone-corridors',
      type: 'line',
      source: 'zones',
      filter: is('LineString'),
      layout: { 'line-cap': 'round', 'line-join': 'round' },
      paint: { 'line-color': zone, 'line-opacity': opacity, 'line-width': radii(2) },
    },
    { id: 'zone-edges', type: 'line', source: 'zones', paint: { 'line-color': zone } },
    names('zones', zone, 'point'),
    { id: 'sectors', type: 'line', source: 'sectors', paint: { 'line-color': sector, 'line-dasharray': [8, 3, 1, 3] } },
    names('sectors', sector, 'line'),
    { id: 'sketch', type: 'line', source: 'sketch', paint: { 'line-color': accent, 'line-width': 2 } },
    { id: 'sketch-corners', type: 'circle', source: 'sketch', paint: { 'circle-color': accent, 'circle-radius': 4 } },
  ];
}

function baseLayers(paletteName: PaletteName, tiled: boolean): LayerSpecification[] {
  const colours = PALETTES[paletteName];
  const land = (source: SourceName, filter: ExpressionSpecification | boolean): LayerSpecification[] => [
    { id: `${source}-land`, type: 'fill', source, filter, paint: { 'fill-color': colours.land } },
    { id: `${source}-shore`, type: 'line', source, filter, paint: { 'line-color': colours.shore, 'line-width': 0.8 } },
  ];
  const dimmed = paletteName === 'night';
  const tiles: LayerSpecification = {
    id: 'tiles',
    type: 'raster',
    source: 'tiles',
    paint: { 'raster-brightness-max': dimmed ? 0.3 : 1, 'raster-saturation': dimmed ? -0.6 : 0 },
  };
  return [
    { id: 'water', type: 'background', paint: { 'background-color': colours.water } },
    ...land('world', true),
    ...(tiled ? [tiles] : []),
    ...land('own', isLand),
    {
      id: 'markings',
      type: 'line',
      source: 'own',
      filter: ['!', isLand],
      paint: { 'line-color': colours.marking, 'line-dasharray': [5, 4], 'line-width': 0.8 },
    },
    {
      id: 'sites',
      type: 'circle',
      source: 'own',
      filter: isPoint,
      paint: { 'circle-color': colours.place, 'circle-radius': 2 },
    },
    {
      id: 'places',
      type: 'symbol',
      source: 'own',
      filter: ['all', isPoint, ['any', ['!=', ['get', 'kind'], 'radar'], ['>=', ['zoom'], 10]]],
      layout: {
        'text-field': ['to-string', ['get', 'name']],
        'text-font': ['sans-serif'],
        'text-size': 12,
        'text-anchor': 'bottom',
        'text-offset': [0, -0.3],
        'text-padding': 8,
      },
      paint: { 'text-color': colours.place, 'text-halo-color': colours.land, 'text-halo-width': 1 },
    },
    ...zoneLayers(paletteName),
    ...clueLayers(paletteName),
    {
      id: 'cells',
      type: 'fill',
      source: 'cells',
      paint: { 'fill-color': ['get', 'colour'], 'fill-opacity': ['get', 'opacity'] },
    },
    { id: 'cell-edges', type: 'line', source: 'cells', paint: { 'line-color': ['get', 'colour'], 'line-width': 0.6 } },
    { id: 'overloaded', type: 'fill', source: 'overloaded', paint: { 'fill-pattern': ['get', 'state'] } },
    { id: 'overloaded-edges', type: 'line', source: 'overloaded', paint: { 'line-color': `rgb(${AMBER.join()})` } },
    { id: 'stale', type: 'fill', source: 'stale', paint: { 'fill-pattern': 'stale' } },
    { id: 'stale-edges', type: 'line', source: 'stale', paint: { 'line-color': colours.alarm, 'line-opacity': 0.5 } },
  ];
}

const escapeHtml = (text: string) => text.replace(/[&<>"']/g, (character) => `&#${character.charCodeAt(0)};`);

/** The world's coastline is too coarse to show beside the operator's own land or tiles. */
export const needsWorld = ({ geojson, tiles }: MapSetting) =>
  !tiles &&
  !(geojson?.type === 'FeatureCollection' && geojson.features.some((each) => each.properties?.kind === 'land'));

export function baseStyle(paletteName: PaletteName, setting: MapSetting): StyleSpecification {
  const { tiles, attribution } = setting;
  const style: StyleSpecification = {
    version: 8,
    transition: { duration: 0 },
    sources: {},
    layers: baseLayers(paletteName, Boolean(tiles)),
  };
  const world = needsWorld(setting) ? 'Coastline: Natural Earth' : '';
  const credits: Partial<Record<SourceName, string>> = { world, own: escapeHtml(attribution ?? '') };
  for (const name of SOURCES)
    style.sources[name] = { type: 'geojson', data: NO_FEATURES, attribution: credits[name] ?? '' };
  if (tiles) style.sources.tiles = { type: 'raster', tiles: [tiles], tileSize: 256 };
  return style;
}

/** Stripes that rise or fall, which read as a warning in either palette. */
function hatch(colour: number[], slopes: number[]) {
  const size = 12;
  const data = new Uint8Array(size * size * 4);
  for (let pixel = 0; pixel < size * size; pixel++) {
    const onStripe = slopes.some((slope) => (pixel + slope * Math.floor(pixel / size)) % size < 2);
    data.set([...colour, onStripe ? 130 : 28], pixel * 4);
  }
  return { width: size, height: size, data };
}

export const HATCHES = { stale: hatch(RED, [1]), thinned: hatch(AMBER, [-1]), closed: hatch(AMBER, [1, -1]) };
