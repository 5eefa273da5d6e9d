/** Requests that an officer makes once, and what the page says of them. */
import { computed, effect, signal, type Signal } from '@preact/signals';
import { WARN_AFTER_MS } from '../picture/freshness';
import { request } from '../server/request';
import { token } from './session';
import { status } from './store';

const TIMEOUT_MS = 15_000;

export async function ask<T>(path: string, posted?: object): Promise<T> {
  const response = await request(status.peek().node + path, token.peek(), AbortSignal.timeout(TIMEOUT_MS), posted);
  return (await response.json()) as T;
}

export interface Notice {
  text: string;
  bad?: boolean;
}

const flowing = computed(() => status.value.ageMs <= WARN_AFTER_MS);

/** It goes at a sign-out. One of a failure also goes when an outage ends. */
export function notice(): Signal<Notice | undefined> {
  const shown = signal<Notice>();
  token.subscribe(() => (shown.value = undefined));
  effect(() => {
    if (flowing.value && shown.peek()?.bad) shown.value = undefined;
  });
  return shown;
}
