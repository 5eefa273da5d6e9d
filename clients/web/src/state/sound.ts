/** Alerts sound until someone acknowledges them, on any screen. */
import { computed, effect, signal } from '@preact/signals';
import { ring } from '../alerts/bell';
import { isUrgency } from '../alerts/list';
import type { Alert } from '../server/shapes';
import { calling } from './sectors';

export const SILENCE_MS = 30_000;

/** Browsers keep a page silent until it has been clicked or typed in. */
export const soundIsBlocked = signal(false);
const silenced = signal(new Set<string>());
let silenceTimer: ReturnType<typeof setTimeout> | undefined;

/** Any change may be one for which it must sound again. */
const keyOf = ({ alert, version }: Alert) => `${alert} ${version}`;

const unsilenced = computed(() => calling.value.filter((alert) => !silenced.value.has(keyOf(alert))));
export const sounding = computed(() => unsilenced.value.length > 0);

/** A lesser call has a tone of its own, so that it is heard among alarms that have sounded for a while. */
const hasUrgency = computed(() => unsilenced.value.some(isUrgency));
const gravestOther = computed(() => unsilenced.value.find((alert) => !isUrgency(alert))?.priority);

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
  effect(() => gravestOther.value && ring(audio, gravestOther.value));
  effect(() => (hasUrgency.value ? ring(audio, 'urgency') : undefined));
}
