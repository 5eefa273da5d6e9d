/** Loads an area's past and moves the playhead through it. */
import { batch, computed, effect, signal } from '@preact/signals';
import type { Bbox } from '../geo/mercator';
import { areaFor } from '../picture/coverage';
import { titleOf, type Track } from '../picture/track';
import type { Period } from '../playback/history';
import { spanAt } from '../playback/recording';
import { notice } from './ask';
import { engine } from './engine';
import { token } from './session';
import { formatSettings, parseSettings } from './settings';
import { camera, change, goTo, playheadMs, playRate, select, settings, status } from './store';

const TICK_MS = 200;
const RETRY_MS = 3000;
const DEFAULT_PERIOD_MS = 10 * 60_000;

export const loaded = signal<Awaited<ReturnType<typeof engine.loadRecording>> | 'loading'>('loading');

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
  let asked: { area: Bbox; period: Period; token: string } | undefined;
  const load = async (wanted: NonNullable<typeof asked>) => {
    if (asked !== wanted) return;
    const outcome = await engine.loadRecording(wanted.area, wanted.period);
    if (asked !== wanted) return;
    loaded.value = outcome;
    if ('problem' in outcome) setTimeout(() => void load(wanted), RETRY_MS);
    else if (playheadMs.peek() < wanted.period.fromMs || playheadMs.peek() > outcome.toMs)
      playheadMs.value = Math.min(outcome.toMs, outcome.fromMs + outcome.stepMs);
  };
  const stopLoading = effect(() => {
    if (token.value !== asked?.token) [asked, loaded.value] = [undefined, 'loading'];
    if (!camera.value || !clockIsKnown.value || token.value === '') return;
    const area = areaFor(camera.value, asked?.area);
    if (!period.value) queueMicrotask(chooseRecent);
    else if (area !== asked?.area || period.value !== asked.period) {
      const wanted = (asked = { area, period: period.value, token: token.value });
      loaded.value = 'loading';
      // The engine hears of a new token first, since that clears its recording.
      queueMicrotask(() => void load(wanted));
    }
  });
  return () => {
    stopLoading();
    asked = undefined;
    loaded.value = 'loading';
    playRate.value = 0;
  };
}

/** As text, so that it changes only when the officer looks at something else. */
const view = computed(() => {
  const { page, at, selectedId, period } = settings.value;
  return formatSettings({ ...parseSettings(''), page, at, selectedId, period });
});

/** A notice that goes with the view that it is about. */
export function viewNotice(): ReturnType<typeof notice> {
  const shown = notice();
  view.subscribe(() => (shown.value = undefined));
  return shown;
}

/** Why the object that was searched for is not shown. */
export const unfound = viewNotice();

/** The time in which the picture stood still, while the playhead is in it. */
export const frozenNow = computed(() =>
  loaded.value !== 'loading' && 'frozen' in loaded.value ? spanAt(loaded.value.frozen, playheadMs.value) : undefined,
);

/** Selects an object without leaving the period, and goes to its place in it. */
export async function showRecorded(track: Track): Promise<void> {
  const asked = period.peek();
  unfound.value = undefined;
  const found = asked && (await engine.locateRecorded(track, asked, Math.floor(playheadMs.peek())));
  if (!found || asked !== period.peek()) return;
  // One that was not there is selected all the same, so that its observations can be exported.
  select('id' in found ? found.id : track.id);
  if ('problem' in found) unfound.value = { text: `${titleOf(track)} is not shown. ${found.problem}` };
  else {
    playheadMs.value = found.timeMs;
    goTo(found);
  }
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
