import { callDraft, draftCall } from '../state/calls';
import { merging } from '../state/corrections';
import { isPartner } from '../state/remote';
import { token } from '../state/session';
import {
  change,
  changeFilter,
  following,
  helpOpen,
  ruler,
  select,
  settings,
  sketch,
  soughtPlace,
} from '../state/store';

const focus = (selector: string) => document.querySelector<HTMLElement>(selector)?.focus();
export const focusMap = () => focus('.maplibregl-canvas');

export function toggleRuler(): void {
  ruler.value = ruler.peek() ? undefined : [];
  focusMap();
}

export const togglePalette = () => change({ palette: settings.peek().palette === 'day' ? 'night' : 'day' });

function enterList(): void {
  change({ list: true });
  requestAnimationFrame(() => focus('.tracks tbody tr'));
}

function dropSketch(): void {
  if ((sketch.peek()?.length ?? 0) < 2 || confirm('Discard this drawing?')) sketch.value = undefined;
}

function escape(): void {
  if (callDraft.peek()) draftCall();
  else if (ruler.peek()) ruler.value = undefined;
  else if (soughtPlace.peek()) soughtPlace.value = undefined;
  else if (sketch.peek()) dropSketch();
  else if (merging.peek()) merging.value = undefined;
  else if (document.activeElement?.matches('body, canvas, .details :not(input:not(:placeholder-shown))')) select('');
  focusMap();
}

/** The page's shortcuts, which the help lists too. */
export const SHORTCUTS: Record<string, [does: string, run: () => void]> = {
  '/': ['Search', () => focus('.search input')],
  d: ['Report distress', () => isPartner.peek() || draftCall()],
  m: ['Go to the map', focusMap],
  l: ['Go to the list', enterList],
  f: ['Follow the selected track', () => (following.value = !following.peek() && settings.peek().selectedId !== '')],
  r: ['Range and bearing', toggleRuler],
  p: ['Plots', () => changeFilter({ plots: !settings.peek().filter.plots })],
  t: ['Labels', () => change({ labels: !settings.peek().labels })],
  v: ['Vectors', () => change({ vectors: !settings.peek().vectors })],
  s: ['Side panel', () => change({ list: !settings.peek().list })],
  n: ['Day or night', togglePalette],
  '1': ['Live picture', () => change({ page: 'live' })],
  '2': ['Playback', () => change({ page: 'playback' })],
  '3': ['Health', () => change({ page: 'health' })],
  '?': ['This help', () => (helpOpen.value = true)],
  Escape: ['End measuring, drawing or merging, clear the selection, or leave a field', escape],
};

export function onKey(event: KeyboardEvent): void {
  const typing = document.activeElement?.matches('input:not([type=checkbox], [type=range]), select, textarea') === true;
  const shortcut = SHORTCUTS[event.key];
  const opensCall = event.key === 'd' && token.peek() !== '' && !callDraft.peek();
  if (!shortcut || event.ctrlKey || event.metaKey || event.altKey) return;
  if (document.querySelector('dialog[open]') && !opensCall) return;
  if (typing && event.key !== 'Escape') return;
  event.preventDefault();
  shortcut[1]();
}
