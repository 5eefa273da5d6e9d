import type { BrowserContext, Page } from 'playwright-core';
import { soon } from './desk';

export const rowOf = (page: Page, mmsi: number) => page.locator('.alarms li', { hasText: String(mmsi) });

/** The rows of one caller, as one text. */
export const wordsOf = (page: Page, mmsi: number) => async () => (await rowOf(page, mmsi).allInnerTexts()).join('|');

/** For each row of one caller, whether it waits for an acknowledgement. */
export const raisedOf = (page: Page, mmsi: number) => () =>
  rowOf(page, mmsi).evaluateAll((rows) => rows.map(({ role }) => role === 'alert'));

export async function acknowledge(page: Page, mmsi: number): Promise<void> {
  // The list ignores a click that comes just after another, or after its rows have moved.
  await rowOf(page, mmsi).getByRole('button', { name: 'Acknowledge' }).press('Enter');
  await soon(raisedOf(page, mmsi)).not.toContain(true);
}

/** Has the profile's pages count the sounds that they play. */
export async function listenTo(profile: BrowserContext): Promise<BrowserContext> {
  await profile.addInitScript(() => {
    const playing = new Set<AudioBufferSourceNode>();
    Object.assign(window, { playing });
    window.AudioBufferSourceNode = class extends AudioBufferSourceNode {
      override start() {
        playing.add(this);
        super.start();
      }

      override stop() {
        playing.delete(this);
        super.stop();
      }
    };
  });
  return profile;
}

/** Whether the page plays something that is not silence, and that the browser lets it. */
export const sounds = (page: Page) => () =>
  page.evaluate(() =>
    [...(window as unknown as { playing: Set<AudioBufferSourceNode> }).playing].some(
      ({ context, buffer, loop }) =>
        context.state === 'running' && loop && buffer?.getChannelData(0).some((each) => each > 0.1),
    ),
  );

/** How many sounds the page plays at once. */
export const tonesOf = (page: Page) => () =>
  page.evaluate(() => (window as unknown as { playing: Set<AudioBufferSourceNode> }).playing.size);

/** Whether the map draws anything in the red of distress at its middle. */
export const isRedAtMiddle = (page: Page) => async () =>
  page.evaluate(
    async (encoded) => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(atob(encoded), (each) => each.charCodeAt(0))]));
      const pen = new OffscreenCanvas(24, 24).getContext('2d');
      pen?.drawImage(image, 12 - image.width / 2, 12 - image.height / 2);
      const bytes = pen?.getImageData(0, 0, 24, 24).data ?? [];
      return [...bytes].some((red, at) => at % 4 === 0 && red - (bytes[at + 1] ?? 0) > 100);
    },
    (await page.locator('.chart').screenshot()).toString('base64'),
  );
