/** Joins the page's state to the engine in its worker. */
import { batch, effect } from '@preact/signals';
import { wrap } from 'comlink';
import type { Engine } from '../picture/engine';
import { cluster, record } from './remote';
import { whySignedOut } from './leaving';
import { signOut, token } from './session';
import { camera, page, playheadMs, scene, select, selectedId, settings, status } from './store';

/** News comes four times a second. Without it the picture ages all the same, so a stuck engine raises the warning. */
const OVERDUE_MS = 500;

export const engine = wrap<Engine>(new Worker(new URL('../picture/worker.ts', import.meta.url), { type: 'module' }));

export function startEngine(): void {
  effect(() => void engine.setToken(token.value));
  effect(() => {
    const nodes = cluster.value.reply?.nodes;
    if (nodes) void engine.setNodes(nodes.map(({ url }) => url));
  });
  effect(() => {
    const { filter, selectedId, labels, vectors } = settings.value;
    const playbackMs = page.value === 'playback' ? playheadMs.value : undefined;
    if (camera.value) void engine.setLook({ camera: camera.value, filter, selectedId, labels, vectors, playbackMs });
  });
  effect(followMerge);
  void takeNews();
}

/** The view tells of a merge on the screen, and the track's record of one elsewhere. */
function followMerge(): void {
  const { look, selected } = scene.value ?? {};
  const { track, into } = record.value.reply ?? {};
  const id = selectedId.peek();
  if (look?.selectedId === id && selected && selected.track.id !== id) select(selected.track.id);
  else if (track === id && into !== undefined) select(into);
}

/** An error costs one turn. Until news comes again, the picture ages. */
async function takeNews(): Promise<never> {
  const age = () => {
    const { ageMs, silentMs } = status.peek();
    status.value = { ...status.peek(), ageMs: ageMs + OVERDUE_MS, silentMs: silentMs + OVERDUE_MS };
  };
  let overdue = setInterval(age, OVERDUE_MS);
  for (;;) {
    const askedWith = token.peek();
    try {
      const news = await engine.next();
      clearInterval(overdue);
      overdue = setInterval(age, OVERDUE_MS);
      batch(() => {
        status.value = news.status;
        if (news.scene) scene.value = news.scene;
        if (news.status.badToken && askedWith === token.peek()) signOut(whySignedOut(news.status.problem));
      });
    } catch (error) {
      reportError(error);
      await new Promise((resolve) => setTimeout(resolve, OVERDUE_MS));
    }
  }
}
