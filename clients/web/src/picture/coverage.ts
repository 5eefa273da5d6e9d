import { bboxOf, covers, unitsPerMetre, widthDeg, worldPx, type Bbox, type Camera } from '../geo/mercator';

/** A view is a little larger than the screen, so that a small pan needs no new stream. */
const MARGIN = 0.12;
const MOST_SPARE_WIDTH = 1.8;
/** Twice what a coarse view lets a symbol stray. */
const COARSE_PIXEL_M = 50;

/** The area to ask for: the one already asked for, unless it misses part of the screen or is far too large. */
export function areaFor(camera: Camera, asked?: Bbox): Bbox {
  const screen = bboxOf(camera);
  const fits = asked && covers(asked, screen) && widthDeg(asked) <= widthDeg(screen) * MOST_SPARE_WIDTH;
  return fits ? asked : bboxOf(camera, MARGIN);
}

/** Whether the pixels are so large that the server may leave out the updates which dead reckoning foretells. */
export const isCoarse = ({ lat, zoom }: Camera) => COARSE_PIXEL_M * unitsPerMetre(lat) * worldPx(zoom) <= 1;

export const bboxParameter = (bbox: Bbox) => `bbox=${bbox.map((degrees) => degrees.toFixed(6)).join()}`;
