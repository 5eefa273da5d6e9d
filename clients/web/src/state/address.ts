import { effect } from '@preact/signals';
import { takeTokenFromAddress } from './session';
import { formatSettings, parseSettings } from './settings';
import { camera, destination, settings } from './store';

/** Browsers refuse to change the address more than a few times a second. */
const WRITE_AFTER_MS = 200;

/** Keeps the view in the page's address, and follows an address that the officer pastes. */
export function bindAddress(): void {
  takeTokenFromAddress();
  effect(() => {
    const fragment = formatSettings(settings.value);
    const timer = setTimeout(() => history.replaceState(null, '', fragment), WRITE_AFTER_MS);
    return () => clearTimeout(timer);
  });
  const { at } = settings.peek();
  destination.value = at;
  // A guess at the screen, so that the picture is on its way while the map starts.
  camera.value = at && { ...at, widthPx: innerWidth, heightPx: innerHeight };
  addEventListener('hashchange', () => {
    takeTokenFromAddress();
    settings.value = parseSettings(location.hash);
    destination.value = settings.peek().at;
  });
}
