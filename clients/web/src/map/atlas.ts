import { DASHES, isSolid, OUTLINES, SHAPES, STRIKE } from '../picture/symbols';
import { STATES } from '../picture/track';

const CELL_PX = 64;

/** All symbols in one image: a column for each shape and a row for each state. Red is ink, and green its halo. */
export function drawAtlas(): OffscreenCanvas {
  const canvas = new OffscreenCanvas(SHAPES.length * CELL_PX, STATES.length * CELL_PX);
  const pen = canvas.getContext('2d');
  if (!pen) throw new Error('This browser cannot draw on a canvas.');
  pen.fillRect(0, 0, canvas.width, canvas.height);
  pen.lineJoin = pen.lineCap = 'round';
  SHAPES.forEach((shape, column) => {
    STATES.forEach((state, row) => {
      pen.setTransform(CELL_PX / 24, 0, 0, CELL_PX / 24, (column + 0.5) * CELL_PX, (row + 0.5) * CELL_PX);
      const path = new Path2D(OUTLINES[shape] + (state === 'stale' ? STRIKE : ''));
      pen.setLineDash([]);
      pen.fillStyle = pen.strokeStyle = '#0f0';
      pen.lineWidth = 3.8;
      pen.fill(path);
      pen.stroke(path);
      pen.fillStyle = pen.strokeStyle = '#ff0';
      pen.lineWidth = isSolid(shape, state) ? 0.8 : 1.7;
      if (state === 'unconfirmed') pen.setLineDash(DASHES);
      if (isSolid(shape, state)) pen.fill(path);
      pen.stroke(path);
    });
  });
  return canvas;
}
