/** Loads an area's past and moves the playhead through it. */
import { batch, signal } from '@preact/signals';
import { bboxOf } from '../geo/mercator';
import type { ExportFormat } from '../playback/export';
import type { Period } from '../playback/history';
import { engine } from './engine';
import { camera, change, playheadMs, playRate, settings } from './store';

const TICK_MS = 200;

export const loaded = signal<Awaited<ReturnType<typeof engine.loadRecording>> | 'loading'>('loading');

/** Loads a period for the area on the screen. */
export async function load(period: Period): Promise<void> {
  const view = camera.peek();
  if (!view) return;
  batch(() => {
    change({ period });
    loaded.value = 'loading';
    playRate.value = 0;
  });
  const outcome = await engine.loadRecording(bboxOf(view), period);
  if (settings.peek().period !== period) return;
  batch(() => {
    loaded.value = outcome;
    if ('tracks' in outcome) playheadMs.value = Math.min(outcome.toMs, outcome.fromMs + outcome.stepMs);
  });
}

/** Runs the playhead until the function returned is called. */
export function play(rate: number, untilMs: number): () => void {
  let lastMs = performance.now();
  const timer = setInterval(() => {
    const nowMs = performance.now();
    playheadMs.value = Math.min(untilMs, playheadMs.peek() + (nowMs - lastMs) * rate);
    lastMs = nowMs;
    if (playheadMs.peek() === untilMs) playRate.value = 0;
  }, TICK_MS);
  return () => clearInterval(timer);
}

export async function download(format: ExportFormat): Promise<void> {
  const link = document.createElement('a');
  const start = new Date(settings.peek().period?.fromMs ?? 0).toISOString();
  link.download = `harbor-watch-${start.slice(0, 19).replaceAll(':', '')}Z.${format}`;
  link.href = URL.createObjectURL(await engine.exportRecording(format));
  link.click();
  URL.revokeObjectURL(link.href);
}
