/** Web Mercator on the unit square: x grows east and y grows south. */

export type LonLat = [lon: number, lat: number];
/** West greater than east means across the antimeridian. */
export type Bbox = [west: number, south: number, east: number, north: number];

/** What the screen shows. The map is always flat and north-up. */
export interface Camera {
  lon: number;
  lat: number;
  zoom: number;
  widthPx: number;
  heightPx: number;
}

export const RADIANS = Math.PI / 180;
const EQUATOR_M = 40_075_016.686;
const MAX_LAT = 85.051129;

const clampLat = (lat: number) => Math.max(-MAX_LAT, Math.min(MAX_LAT, lat));

export const xOf = (lon: number) => lon / 360 + 0.5;
export const yOf = (lat: number) => 0.5 - Math.atanh(Math.sin(clampLat(lat) * RADIANS)) / (2 * Math.PI);
export const lonOf = (x: number) => (x - Math.floor(x) - 0.5) * 360;
export const latOf = (y: number) => Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) / RADIANS;
export const unitsPerMetre = (lat: number) => 1 / (EQUATOR_M * Math.cos(clampLat(lat) * RADIANS));
export const worldPx = (zoom: number) => 512 * 2 ** zoom;

/** A difference in x, taken the short way round the world. */
export const shortWay = (dx: number) => dx - Math.round(dx);

/** The copy of a longitude that lies nearest to another, so that lines do not circle the world. */
export const lonNear = (lon: number, near: number) => near + shortWay((lon - near) / 360) * 360;

/** The camera's area, with a margin on each side as a share of its size. */
export function bboxOf(camera: Camera, margin = 0): Bbox {
  const scale = (0.5 + margin) / worldPx(camera.zoom);
  const halfWidth = camera.widthPx * scale;
  const halfHeight = camera.heightPx * scale;
  const x = xOf(camera.lon);
  const y = yOf(camera.lat);
  const south = y + halfHeight >= 1 ? -90 : latOf(y + halfHeight);
  const north = y - halfHeight <= 0 ? 90 : latOf(y - halfHeight);
  return halfWidth >= 0.5 ? [-180, south, 180, north] : [lonOf(x - halfWidth), south, lonOf(x + halfWidth), north];
}

const eastward = (from: number, to: number) => (to >= from ? to - from : to - from + 360);

export const widthDeg = ([west, , east]: Bbox) => eastward(west, east);

/** The nearest view in which a camera has all of a box, with a little to spare. */
export function viewOf(box: Bbox, { widthPx, heightPx }: Camera): Pick<Camera, 'lon' | 'lat' | 'zoom'> {
  const [top, bottom] = [yOf(box[3]), yOf(box[1])];
  const fittingPx = 0.8 * Math.min((360 * widthPx) / widthDeg(box), heightPx / (bottom - top), worldPx(17));
  return {
    lon: lonNear(box[0] + widthDeg(box) / 2, 0),
    lat: latOf((top + bottom) / 2),
    zoom: Math.log2(fittingPx / worldPx(0)),
  };
}

/** A box with so many metres more on each side. */
export function padded(box: Bbox, metres: number): Bbox {
  const [west, south, east, north] = box;
  const up = (360 * metres) / EQUATOR_M;
  const across = 360 * metres * unitsPerMetre(Math.max(-south, north));
  const [left, right] =
    widthDeg(box) + 2 * across >= 360 ? [-180, 180] : [lonNear(west - across, 0), lonNear(east + across, 0)];
  return [left, Math.max(-90, south - up), right, Math.min(90, north + up)];
}

export function covers(outer: Bbox, inner: Bbox): boolean {
  const room = widthDeg(outer);
  const fitsAcross = room === 360 || eastward(outer[0], inner[0]) + widthDeg(inner) <= room;
  return fitsAcross && outer[1] <= inner[1] && inner[3] <= outer[3];
}
