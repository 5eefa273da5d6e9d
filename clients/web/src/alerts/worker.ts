/**
 * One feed for all of an officer's windows. A browser has only six connections to a node for its requests, and a stream in
 * each window would take them all.
 */
import { expose } from 'comlink';
import { request } from '../server/request';
import type { Alert } from '../server/shapes';
import { Feed, type News } from './feed';

const NEWS_EVERY_MS = 1000;
/** Nothing tells a shared worker that a window has gone. */
const UNWANTED_AFTER_MS = 10_000;

const byToken = new Map<string, { feed: Feed; timer: ReturnType<typeof setTimeout> }>();

const feeds = {
  next(token: string, nodes: string[], revision: number): Promise<News> {
    const known = byToken.get(token);
    const feed = known?.feed ?? new Feed(nodes, (url, signal) => request(url, token, signal));
    clearTimeout(known?.timer);
    byToken.set(token, { feed, timer: setTimeout(() => (feed.close(), byToken.delete(token)), UNWANTED_AFTER_MS) });
    feed.nodes = nodes;
    return feed.next(revision, NEWS_EVERY_MS);
  },

  /** For the answer to an officer's action, which the stream may not have brought yet. */
  take(token: string, alert: Alert): void {
    byToken.get(token)?.feed.take([alert]);
  },
};
export type Feeds = typeof feeds;

addEventListener('connect', (event) => expose(feeds, (event as MessageEvent).ports[0]));
