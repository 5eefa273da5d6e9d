/** The graphics card moves each symbol between scenes, so a frame costs the page a few uniforms. */
import { GLIDE_MS } from '../picture/mover';
import { SHAPES, TINTS } from '../picture/symbols';
import { STATES } from '../picture/track';

const block = `layout(std140) uniform trackUniforms {
  vec4 halo;
  ${TINTS.map((_, index) => `vec4 tint${index};`).join('\n')}
  vec2 originPx;
  vec2 screenPx;
  float worldPx;
  float elapsedS;
  float symbolPx;
  float pixelRatio;
} track;`;

export const trackUniforms = {
  name: 'track',
  vs: block,
  fs: block,
  uniformTypes: {
    halo: 'vec4<f32>',
    ...Object.fromEntries(TINTS.map((_, index) => [`tint${index}`, 'vec4<f32>'])),
    originPx: 'vec2<f32>',
    screenPx: 'vec2<f32>',
    worldPx: 'f32',
    elapsedS: 'f32',
    symbolPx: 'f32',
    pixelRatio: 'f32',
  },
} as const;

const vertexStart = `#version 300 es
in vec4 motion;
in vec4 correction;
in vec4 style;
out vec4 tint;

void place() {
  float glide = max(0.0, 1.0 - track.elapsedS / ${(GLIDE_MS / 1000).toFixed(3)});
  vec2 units = motion.xy + motion.zw * min(track.elapsedS, correction.z) + correction.xy * glide;
  vec2 clip = (track.originPx + units * track.worldPx) / track.screenPx * 2.0 - 1.0;
  gl_Position = vec4(clip.x, -clip.y, 0.0, 1.0);
  tint = ${TINTS.map((_, index) => `style.z == ${index}.0 ? track.tint${index} : `).join('')}track.halo;
  tint.a = 1.0 - 0.45 * smoothstep(10.0, 120.0, style.w);
}`;

const fragmentStart = `#version 300 es
precision highp float;
in vec4 tint;
out vec4 fragColor;`;

export const VECTOR_SHADERS = {
  vs: `${vertexStart}
void main() { place(); }`,
  fs: `${fragmentStart}
void main() { fragColor = vec4(tint.rgb, tint.a * 0.6); }`,
};

/** A symbol is one point sprite, made large enough to hold the ring of its uncertainty. */
export const SYMBOL_SHADERS = {
  vs: `${vertexStart}
flat out vec2 heading;
flat out vec2 atlasCell;
flat out vec2 sizesPx;

void main() {
  place();
  // 95% of a round normal error lies within 2.45 standard deviations.
  float ringPx = min(2.45 * correction.w * track.worldPx, 120.0);
  if (ringPx < track.symbolPx * 0.6 || style.y == ${STATES.indexOf('plot')}.0) ringPx = 0.0;
  sizesPx = vec2(max(track.symbolPx, 2.0 * ringPx + 3.0), ringPx);
  gl_PointSize = sizesPx.x * track.pixelRatio;
  bool turns = style.x == ${SHAPES.indexOf('vessel')}.0 || style.x == ${SHAPES.indexOf('aircraft')}.0;
  heading = turns && motion.zw != vec2(0.0) ? normalize(motion.zw * 1e8) : vec2(0.0, -1.0);
  atlasCell = style.xy;
}`,
  fs: `${fragmentStart}
uniform sampler2D atlas;
flat in vec2 heading;
flat in vec2 atlasCell;
flat in vec2 sizesPx;

void main() {
  vec2 px = (gl_PointCoord - 0.5) * sizesPx.x;
  vec2 upright = vec2(dot(px, vec2(-heading.y, heading.x)), -dot(px, heading)) / track.symbolPx;
  float level = log2(48.0 / (track.symbolPx * track.pixelRatio));
  vec2 cover = textureLod(atlas, (atlasCell + 0.5 + upright) / vec2(${SHAPES.length}.0, ${STATES.length}.0), level).rg;
  if (length(upright) > 0.5) cover = vec2(0.0);
  float ring = sizesPx.y > 0.0 ? 0.3 * max(0.0, 1.0 - abs(length(px) - sizesPx.y)) : 0.0;
  float halo = cover.g * smoothstep(8.0, 14.0, track.symbolPx) * 0.85;
  float alpha = max(max(cover.r, halo), ring);
  if (alpha < 0.02) discard;
  fragColor = vec4(mix(track.halo.rgb, tint.rgb, max(cover.r, ring) / alpha), alpha * tint.a);
}`,
};
