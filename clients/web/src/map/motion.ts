import { latOf, lonOf, type LonLat } from '../geo/mercator';
import { GLIDE_MS } from '../picture/mover';
import type { Motion, Scene } from '../picture/scene';

/** Where the graphics card draws a symbol, for what must move with it. */
export function positionOf({ origin }: Pick<Scene, 'origin'>, motion: Motion, elapsedS: number): LonLat {
  const [x, y, vx, vy, glideX, glideY, movesForS] = motion;
  const movedS = Math.min(elapsedS, movesForS);
  const glide = Math.max(0, 1 - (elapsedS * 1000) / GLIDE_MS);
  return [lonOf(origin[0] + x + vx * movedS + glideX * glide), latOf(origin[1] + y + vy * movedS + glideY * glide)];
}
