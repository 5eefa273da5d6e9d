/** Loads an area's past and moves the playhead through it. */
import { batch, computed, effect, signal } from '@preact/signals';
import { bboxOf, type Bbox } from '../geo/mercator';
import { areaFor } from '../picture/coverage';
import type { ExportFormat } from '../playback/export';
import type { Period } from '../playback/history';
import { engine } from './engine';
import { camera, change, playheadMs, playRate, selectedId, settings, status } from './store';

const TICK_MS = 200;
const DEFAULT_PERIOD_MS = 10 * 60_000;

export const loaded = signal<Awaited<ReturnType<typeof engine.loadRecording>> | 'loading'>('loading');

export const exportProblem = signal('');
export const period = computed(() => settings.value.period);
const clockIsKnown = computed(() => status.value.nowMs > 0);

export function choose(chosen: Period): void {
  batch(() => {
    change({ period: chosen });
    playRate.value = playheadMs.value = 0;
  });
}

export function chooseRecent(): void {
  const toMs = Math.floor(status.peek().nowMs / 1000) * 1000;
  choose({ fromMs: toMs - DEFAULT_PERIOD_MS, toMs });
}

/** Keeps the recording that of the chosen period and the area on the screen, until the function returned is called. */
export function keepLoaded(): () => void {
  let asked: { area: Bbox; period: Period } | undefined;
  const load = async (wanted: NonNullable<typeof asked>) => {
    asked = wanted;
    loaded.value = 'loading';
    const outcome = await engine.loadRecording(wanted.area, wanted.period);
    if (asked === wanted) loaded.value = outcome;
  };
  const stopLoading = effect(() => {
    if (!camera.value || !clockIsKnown.value) return;
    const area = areaFor(camera.value, asked?.area);
    if (!period.value) queueMicrotask(chooseRecent);
    else if (area !== asked?.area || period.value !== asked.period) void load({ area, period: period.value });
  });
  const stopStarting = effect(() => {
    const outcome = loaded.value;
    if (outcome === 'loading' || 'problem' in outcome || playheadMs.value >= (period.peek()?.fromMs ?? 0)) return;
    playheadMs.value = Math.min(outcome.toMs, outcome.fromMs + outcome.stepMs);
  });
  return () => {
    stopLoading();
    stopStarting();
    asked = undefined;
    loaded.value = 'loading';
    playRate.value = 0;
  };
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
  save(await engine.exportRecording(format), format);
}

/** Of the selected track, or else of the area on the screen. */
export async function downloadObservations(): Promise<void> {
  const [view, wanted] = [camera.peek(), period.peek()];
  if (!view || !wanted) return;
  const outcome = await engine.exportObservations(bboxOf(view), wanted, selectedId.peek());
  exportProblem.value = 'problem' in outcome ? outcome.problem : '';
  if (outcome instanceof Blob) save(outcome, 'jsonl');
}

function save(file: Blob, extension: string): void {
  const link = document.createElement('a');
  const start = new Date(period.peek()?.fromMs ?? 0).toISOString();
  link.download = `harbor-watch-${start.slice(0, 19).replaceAll(':', '')}Z.${extension}`;
  link.href = URL.createObjectURL(file);
  link.click();
  URL.revokeObjectURL(link.href);
}
