import { explain, Refusal } from '../server/request';
import type { Alert, AlertCursor, AlertList } from '../server/shapes';
import { List } from './list';

/** A stream has a cursor each second. */
const SILENCE_MS = 2500;
/** A node waits 3 s for a shard before it lists the others. */
const LIST_MS = 6000;
/** A node that lacks a shard for longer than a takeover may be the only one that does. */
const INCOMPLETE_MS = 4000;
const RETRY_MS = 250;

/** Rejects if the node refuses. */
export type Open = (url: string, signal: AbortSignal) => Promise<Response>;

export interface News {
  revision: number;
  /** Unless the asker has this revision, or no node has given a list yet. */
  alerts?: Alert[];
  /** Since the list was last known to be whole. */
  unvouchedMs: number;
  /** Why no node gives it; empty if one does, though it may lack some shards. */
  problem: string;
}

async function* linesOf(response: Response): AsyncGenerator<string> {
  const reader = (response.body ?? new ReadableStream()).pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (rest + chunk.value).split('\n');
    rest = lines.pop() ?? '';
    yield* lines;
  }
}

/** Keeps the cluster's list of alerts, from whichever node works. It decides nothing about them. */
export class Feed {
  readonly list = new List();
  private readonly closed = new AbortController();
  private readonly failedAtMs = new Map<string, number>();
  private readonly changes = new EventTarget();
  private cursor?: string;
  private hasList = false;
  /** The stream will not tell of what was closed on the shards that the list lacked. */
  private listWasIncomplete = false;
  private wholeAtMs = performance.now();
  private problem = 'No node has answered yet.';

  /** @param nodes the best first */
  constructor(
    public nodes: string[],
    private readonly open: Open,
  ) {
    void this.keepFollowing();
  }

  close(): void {
    this.closed.abort();
  }

  /** Waits for another revision than this, but only so long. */
  async next(revision: number, patienceMs: number): Promise<News> {
    if (revision === this.list.revision) {
      const waiting = new AbortController();
      await new Promise((resolve) => {
        this.changes.addEventListener('change', resolve, { signal: waiting.signal });
        setTimeout(resolve, patienceMs);
      });
      waiting.abort();
    }
    return {
      revision: this.list.revision,
      alerts: revision === this.list.revision || !this.hasList ? undefined : this.list.open(),
      unvouchedMs: performance.now() - this.wholeAtMs,
      problem: this.problem,
    };
  }

  take(alerts: Alert[]): void {
    this.list.take(alerts);
    if (alerts.length > 0) this.wake();
  }

  private wake(): void {
    this.changes.dispatchEvent(new Event('change'));
  }

  private async keepFollowing(): Promise<void> {
    const failedAt = ({ key }: { key: string }) => this.failedAtMs.get(key) ?? -1;
    while (!this.closed.signal.aborted) {
      // A balanced address is listed several times, and each is a turn of its own.
      const turns = this.nodes.map((node, at, all) => ({ node, key: `${node} ${at - all.indexOf(node)}` }));
      const { node, key } = turns.reduce((best, each) => (failedAt(each) < failedAt(best) ? each : best));
      try {
        await this.follow(node, key);
      } catch (error) {
        if (error instanceof Refusal && error.status === 410) this.cursor = undefined;
        else this.problem = explain(error);
        this.failedAtMs.set(key, performance.now());
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
  }

  /** Returns when it is time for a new list, or for another node. */
  private async follow(node: string, key: string): Promise<void> {
    const attempt = new AbortController();
    const signal = AbortSignal.any([this.closed.signal, attempt.signal]);
    let timer: ReturnType<typeof setTimeout> | undefined;
    const giveUpAfter = (ms: number) => {
      clearTimeout(timer);
      timer = setTimeout(() => attempt.abort(new Error('No node answers.')), ms);
    };
    try {
      giveUpAfter(LIST_MS);
      const after =
        this.cursor ?? this.takeList((await (await this.open(`${node}/v1/alerts`, signal)).json()) as AlertList);
      const beganAtMs = performance.now();
      giveUpAfter(SILENCE_MS);
      const batch: Alert[] = [];
      for await (const line of linesOf(
        await this.open(`${node}/v1/alerts/stream?after=${encodeURIComponent(after)}`, signal),
      )) {
        giveUpAfter(SILENCE_MS);
        const item = JSON.parse(line) as Alert | AlertCursor;
        if ('alert' in item) {
          batch.push(item);
          continue;
        }
        this.take(batch.splice(0));
        const isWhole = this.reach(item);
        if (isWhole && this.listWasIncomplete) return (this.cursor = undefined);
        if (!isWhole && performance.now() - Math.max(beganAtMs, this.wholeAtMs) > INCOMPLETE_MS) {
          return void this.failedAtMs.set(key, performance.now());
        }
      }
      throw new Error('The node stopped answering.');
    } finally {
      clearTimeout(timer);
      attempt.abort();
    }
  }

  /** Returns its cursor. */
  private takeList(list: AlertList): string {
    this.list.takeList(list);
    this.hasList = true;
    this.listWasIncomplete = !this.reach(list);
    this.wake();
    return list.cursor;
  }

  /** Returns whether the list is whole. */
  private reach({ cursor, missing_shards = [] }: AlertCursor): boolean {
    [this.cursor, this.problem] = [cursor, ''];
    if (missing_shards.length === 0) this.wholeAtMs = performance.now();
    return missing_shards.length === 0;
  }
}
