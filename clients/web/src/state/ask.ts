/** Requests that an officer makes once, and what the page says of them. */
import { signal, type Signal } from '@preact/signals';
import { request, requestAny, turnsOf } from '../server/request';
import { cluster } from './remote';
import { token } from './session';
import { status } from './store';

const TIMEOUT_MS = 15_000;

export async function ask<T>(path: string, posted?: object): Promise<T> {
  const response = await request(status.peek().node + path, token.peek(), AbortSignal.timeout(TIMEOUT_MS), posted);
  return (await response.json()) as T;
}

/** The one that gives the picture comes first. */
export const nodesInOrder = () => turnsOf(status.peek().node, cluster.peek().reply?.nodes.map(({ url }) => url) ?? []);

/** For what may be done twice. It goes on to the other nodes if one fails. */
export async function askAny<T>(path: string, posted?: object, timeoutMs = TIMEOUT_MS): Promise<T> {
  const asker = token.peek();
  const response = await requestAny(nodesInOrder(), (node) =>
    request(node + path, asker, AbortSignal.timeout(timeoutMs), posted),
  );
  return (await response.json()) as T;
}

/** Headers by which the cluster refuses a change, with status 412, if the copy that it rests on is stale. */
export type Condition = Record<string, string>;
export const IF_NEW: Condition = { 'If-None-Match': '*' };

/** Reads something that will be changed and saved whole. */
export async function askForCopy<T>(path: string): Promise<{ copy: T; ifUnchanged: Condition }> {
  const asker = token.peek();
  const response = await requestAny(nodesInOrder(), (node) =>
    request(node + path, asker, AbortSignal.timeout(TIMEOUT_MS)),
  );
  return { copy: (await response.json()) as T, ifUnchanged: { 'If-Match': response.headers.get('ETag') ?? '' } };
}

/** Like `askAny`, for a change whose reply is not needed. */
export async function tellAny(...change: Parameters<typeof sendAny>): Promise<void> {
  await sendAny(...change);
}

export function sendAny(method: string, path: string, posted?: object, condition?: Condition): Promise<Response> {
  const asker = token.peek();
  return requestAny(nodesInOrder(), (node) =>
    request(node + path, asker, AbortSignal.timeout(TIMEOUT_MS), posted, method, condition),
  );
}

export interface Notice {
  text: string;
  bad?: boolean;
}

/** It goes at a sign-out. Until then an officer who looked away can still read what failed. */
export function notice(): Signal<Notice | undefined> {
  const shown = signal<Notice>();
  token.subscribe(() => (shown.value = undefined));
  return shown;
}
