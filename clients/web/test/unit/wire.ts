/** Writes the binary view as docs/formats.md lays it out. */

export const varint = (value: number): number[] =>
  value < 128 ? [value] : [128 + (value % 128), ...varint(Math.floor(value / 128))];
export const svarint = (value: number) => varint(value >= 0 ? 2 * value : -2 * value - 1);

export const fixed = (bytes: number, value: number | bigint) =>
  Array.from({ length: bytes }, (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n));

export function text(value: string): number[] {
  const bytes = new TextEncoder().encode(value);
  return [...varint(bytes.length), ...bytes];
}

export function message(state: number, nowMs: number, rest: number[] = [0, 0]): Uint8Array {
  return Uint8Array.from([1, state, ...fixed(8, nowMs - 40), ...fixed(8, nowMs)].concat(rest));
}

export function framed(bytes: Uint8Array): Uint8Array {
  return Buffer.concat([Uint8Array.from(fixed(4, bytes.length)), bytes]);
}
