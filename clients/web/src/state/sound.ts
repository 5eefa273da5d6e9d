/** Alerts sound until someone acknowledges them, on any screen. */
import { computed, effect, signal } from '@preact/signals';
import { ring } from '../alerts/bell';
import type { Alert } from '../server/shapes';
import { calling } from './sectors';

export const SILENCE_MS = 30_000;

/** Browsers keep a page silent until it has been clicked or typed in. */
export const soundIsBlocked = signal(false);
const silenced = signal(new Set<string>());
let silenceTimer: ReturnType<typeof setTimeout> | undefined;

/** One that has become graver is new. */
const keyOf = ({ alert, priority, emergency }: Alert) => `${alert} ${priority} ${emergency}`;

/** The priority of the most urgent alert that sounds. */
export const sounding = computed(() => calling.value.find((alert) => !silenced.value.has(keyOf(alert)))?.priority);

/** In this window and for a moment, as while a call is heard or nothing can be acknowledged. A new alert still sounds. */
export function silence(): void {
  silenced.value = new Set(calling.peek().map(keyOf));
  clearTimeout(silenceTimer);
  silenceTimer = setTimeout(() => (silenced.value = new Set()), SILENCE_MS);
}

export function startSound(): void {
  const audio = new AudioContext();
  const noteState = () => (soundIsBlocked.value = audio.state !== 'running');
  audio.addEventListener('statechange', noteState);
  noteState();
  for (const gesture of ['click', 'keydown']) addEventListener(gesture, () => void audio.resume(), { capture: true });
  effect(() => sounding.value && ring(audio, sounding.value));
}
