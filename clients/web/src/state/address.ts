import { batch, computed } from '@preact/signals';
import { takeTokenFromAddress } from './session';
import { formatSettings, parseSettings } from './settings';
import { camera, destination, following, playheadMs, playRate, settings } from './store';

/** Browsers refuse to change the address more than a few times a second. */
const WRITE_AFTER_MS = 400;

export const fragment = computed(() => formatSettings({ ...settings.value, momentMs: playheadMs.value }));

/** Keeps the view in the page's address, and follows an address that the officer pastes. */
export function bindAddress(): void {
  takeTokenFromAddress();
  let timer: ReturnType<typeof setTimeout> | undefined;
  let known = location.hash;
  fragment.subscribe(() => {
    timer ??= setTimeout(() => {
      timer = undefined;
      // One that was just pasted is read by an event that is still to come.
      if (location.hash !== known) return;
      history.replaceState(null, '', fragment.peek());
      known = location.hash;
    }, WRITE_AFTER_MS);
  });
  const { at } = settings.peek();
  destination.value = at;
  // A guess at the screen, so that the picture is on its way while the map starts.
  camera.value = at && { ...at, widthPx: innerWidth, heightPx: innerHeight };
  addEventListener('hashchange', () => {
    takeTokenFromAddress();
    known = location.hash;
    batch(() => {
      const pasted = (settings.value = parseSettings(location.hash));
      destination.value = pasted.at;
      following.value = false;
      playheadMs.value = pasted.momentMs ?? 0;
      playRate.value = 0;
    });
  });
}
