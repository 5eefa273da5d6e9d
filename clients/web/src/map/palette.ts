import type { Tint } from '../picture/symbols';

type Colours = Record<Tint | 'water' | 'land' | 'shore' | 'marking' | 'place' | 'label' | 'accent' | 'alarm', string>;

/** The chart's colours. They are also set on the page as CSS variables of the same names. */
export const PALETTES = {
  day: {
    water: '#dcebf3',
    land: '#f2ead3',
    shore: '#8d8a74',
    marking: '#a388b5',
    place: '#6a6450',
    label: '#1b2a36',
    accent: '#0b57d0',
    alarm: '#c4161c',
    vessel: '#0b6e6a',
    aircraft: '#2a4fc4',
    drone: '#9a2aa8',
    silent: '#c25e00',
    conflict: '#d4111b',
    faded: '#66727c',
  },
  night: {
    water: '#08121c',
    land: '#1b2329',
    shore: '#47565f',
    marking: '#4f4668',
    place: '#8a969c',
    label: '#b7c6d1',
    accent: '#e8f1f7',
    alarm: '#ff5148',
    vessel: '#3ecfb2',
    aircraft: '#6ea8ff',
    drone: '#d98cf0',
    silent: '#f2a93b',
    conflict: '#ff5148',
    faded: '#8593a0',
  },
} satisfies Record<string, Colours>;

export type PaletteName = keyof typeof PALETTES;
export type Palette = Colours;

export function rgba(hex: string, alpha = 255): [number, number, number, number] {
  const value = parseInt(hex.slice(1), 16);
  return [value >> 16, (value >> 8) & 255, value & 255, alpha];
}

const NODE_COLOURS = ['#3d8bfd', '#f08c1a', '#2eb67d', '#d65db1', '#c9b51c', '#19b5c9', '#e5534b', '#8f7ff0'];

export const nodeColour = (node: number) => NODE_COLOURS[(node - 1) % NODE_COLOURS.length] ?? '#888888';
