import { widthDeg, type Bbox } from '../geo/mercator';

const MOST = 3;
const AREA_WIDTH_DEG = 6;
const AREA_HEIGHT_DEG = 8;

/**
 * Which nodes to ask first for a view, so that the screens of one area meet on one node, and the others need not mirror it.
 * All clients rank the nodes alike, by rendezvous hashing. The Java client's `Homes` must agree with this.
 */
export function homesOf(box: Bbox, nodes: readonly string[]): string[] {
  const area = areaOf(box);
  const rank = (node: string) => hash(area + node.replace(/^\w+:\/\/|\/.*/g, '').replace(/^localhost:/, '127.0.0.1:'));
  return nodes.toSorted((one, other) => rank(one) - rank(other)).slice(0, MOST);
}

/** A box that is larger than an area would make its node mirror several, so all such boxes go together. */
function areaOf(box: Bbox): string {
  const [west, south, , north] = box;
  if (widthDeg(box) > AREA_WIDTH_DEG || north - south > AREA_HEIGHT_DEG) return '';
  return `${Math.floor((west + widthDeg(box) / 2) / AREA_WIDTH_DEG)},${Math.floor((south + north) / 2 / AREA_HEIGHT_DEG)},`;
}

/** Java's hash of a string, mixed by MurmurHash3's last step. */
function hash(text: string): number {
  let sum = 0;
  for (let at = 0; at < text.length; at++) sum = (Math.imul(sum, 31) + text.charCodeAt(at)) | 0;
  sum = Math.imul(sum ^ (sum >>> 16), 0x85ebca6b);
  sum = Math.imul(sum ^ (sum >>> 13), 0xc2b2ae35);
  return sum ^ (sum >>> 16);
}
