import { poll } from '../server/polling';
import type { AlertList } from '../server/shapes';
import { period } from './playback';
import { page } from './store';

/** The whole coast's alerts that were open in the period that is played back. */
export const pastAlerts = poll<AlertList>(
  () => {
    const chosen = page.value === 'playback' && period.value;
    return chosen ? `/v1/alerts?from=${Math.floor(chosen.fromMs)}&to=${Math.floor(chosen.toMs)}` : false;
  },
  undefined,
  period,
);
