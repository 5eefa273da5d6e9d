import type { Bbox } from '../geo/mercator';
import { isAnswer } from '../server/request';
import { MessageSplitter } from './bytes';
import { FrameDecoder, type Frame } from './frames';
import { homesOf } from './homes';
import { LagWatch } from './lag';

/** Three of a busy node's frames. After failures the wait grows, so that a slow network gets through in the end. */
const SILENCE_MS = 750;
const MAX_SILENCE_MS = 4000;
/** A node that answers but has no picture for this long is probably cut off. */
const WAITING_MS = 6000;
const RETRY_MS = 250;
/** Several are tried at once, because a second frozen node must not cost a second wait. */
const CANDIDATES = 3;
/** How long each of an area's homes has to itself, before the next node is asked too. */
const HEAD_START_MS = 200;
/** A home that gave no answer may be behind a firewall, and must not hold up every pan. */
const SHUNNED_MS = 60_000;
/** The homes are first asked to decline if they serve only other areas, and then only if they are full. */
const CONDITIONS = ['&if_near=true&if_room=true', '&if_room=true'];

/** Opens a node's view, and rejects if the node refuses. */
export type OpenView = (node: string, query: string, signal: AbortSignal) => Promise<ReadableStream<Uint8Array>>;

export interface LinkListener {
  /** With the time, by `performance.now()`, at which its stream was asked for. */
  onFrame(frame: Frame, askedAtMs: number): void;
  onFailure(error: unknown): void;
}

interface Stream {
  node: string;
  reader: ReadableStreamDefaultReader<Uint8Array>;
}

/** Keeps one view open, on whichever node works. */
export class Link {
  nodes: readonly string[];
  private readonly lag = new LagWatch();
  private readonly shunnedUntilMs = new Map<string, number>();
  private session?: AbortController;
  private wanted?: { query: string; box?: Bbox };
  /** False behind a balanced address, from where the nodes' own may be out of reach. */
  private reachesNodes = false;
  private readonly fresher: string[] = [];

  constructor(
    /** The node in use, or last used. */
    public node: string,
    private readonly open: OpenView,
    private readonly readersLagMs: (node: string, signal: AbortSignal) => Promise<number>,
    private readonly listener: LinkListener,
    private readonly random: () => number,
  ) {
    this.nodes = [node];
  }

  /** Learns every node's address. */
  setNodes(urls: string[]): void {
    const current = this.node.replace('//localhost:', '//127.0.0.1:');
    this.nodes = urls.map((url) => (url === current ? this.node : url));
    if (!this.reachesNodes && this.nodes.length > 1 && this.nodes.includes(this.node)) {
      this.reachesNodes = true;
      const { wanted } = this;
      if (wanted?.box && homesOf(wanted.box, this.nodes)[0] !== this.node) this.watch(wanted.query, wanted.box);
    }
  }

  /** Replaces the view with another. Given its box, it looks for the node that serves that area. */
  watch(query: string, box?: Bbox): void {
    this.close();
    this.wanted = { query, box };
    this.session = new AbortController();
    void this.keepOpen(query, this.session.signal);
  }

  close(): void {
    this.session?.abort();
    this.wanted = undefined;
  }

  private async keepOpen(query: string, closed: AbortSignal): Promise<void> {
    let candidates = [this.node];
    let homes = this.homesAmong(this.nodes);
    for (let failures = 0; ; failures++) {
      const patienceMs = Math.min(MAX_SILENCE_MS, SILENCE_MS * (1 + Math.max(0, failures - 1) / 2));
      try {
        await this.follow(homes, candidates, query, closed, patienceMs, () => (failures = 0));
      } catch (error) {
        if (!closed.aborted) this.listener.onFailure(error);
      }
      if (failures > 0) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      if (closed.aborted) return;
      const others = this.nodes.filter((node) => node !== this.node);
      candidates = this.someOf(failures % 2 === 0 && others.length > 0 ? others : [this.node, ...others]);
      // A balanced address may be the only one in reach. It is left out now and then, since it may be a sick node's other name.
      if (!this.nodes.includes(this.node) && failures % 4 !== 2) candidates = [this.node, ...this.someOf(others)];
      homes = failures === 0 && this.fresher.length === 0 ? this.homesAmong(others) : [];
      if (this.fresher.length > 0) candidates = this.fresher.splice(0);
    }
  }

  private homesAmong(nodes: readonly string[]): string[] {
    const homes = this.wanted?.box && this.reachesNodes ? homesOf(this.wanted.box, nodes) : [];
    return homes.filter((node) => performance.now() >= (this.shunnedUntilMs.get(node) ?? 0));
  }

  /** Reads from the first candidate to answer, until it fails. */
  private async follow(
    homes: string[],
    candidates: string[],
    query: string,
    closed: AbortSignal,
    patienceMs: number,
    ok: () => void,
  ) {
    const askedAtMs = performance.now();
    const attempt = new AbortController();
    const giveUpAfter = (ms: number, reason: string) => setTimeout(() => attempt.abort(new Error(reason)), ms);
    const waiting = giveUpAfter(WAITING_MS, 'The node has no picture to give.');
    let silence = giveUpAfter(patienceMs + CONDITIONS.length * homes.length * HEAD_START_MS, 'No node answers.');
    try {
      const { node, reader } = await this.firstToAnswer(
        homes,
        candidates,
        query,
        AbortSignal.any([closed, attempt.signal]),
      );
      this.node = node;
      const splitter = new MessageSplitter();
      const decoder = new FrameDecoder();
      for (;;) {
        clearTimeout(silence);
        silence = giveUpAfter(patienceMs, 'The node stopped answering.');
        const { done, value } = await reader.read();
        closed.throwIfAborted();
        if (done) throw new Error('The node ended the picture.');
        for (const message of splitter.push(value)) {
          const frame = decoder.decode(message);
          if (frame.content === 'waiting') continue;
          clearTimeout(waiting);
          ok();
          patienceMs = SILENCE_MS;
          this.listener.onFrame(frame, askedAtMs);
          const canMove = frame.staleShards.length === 0 && frame.stalestMs > 0;
          if (canMove && this.lag.shouldLeave(frame.stalestMs, performance.now())) this.seekFresher(attempt.signal);
          if (this.fresher.length > 0) throw new Error('The node lags.');
        }
      }
    } finally {
      clearTimeout(silence);
      clearTimeout(waiting);
      attempt.abort();
    }
  }

  /** Even with one node, a new stream leaves behind what is queued on the way. */
  private seekFresher(signal: AbortSignal): void {
    const others = this.nodes.filter((node) => node !== this.node);
    for (const node of others.length > 0 ? this.someOf(others) : [this.node]) {
      this.readersLagMs(node, signal).then(
        (lagMs) => lagMs < this.lag.betterLagMs && this.fresher.push(node),
        () => undefined,
      );
    }
  }

  /** Asks the homes in turn, each of which may decline, and then all the candidates at once. */
  private async firstToAnswer(
    homes: string[],
    candidates: string[],
    query: string,
    signal: AbortSignal,
  ): Promise<Stream> {
    const conditional = CONDITIONS.flatMap((condition) => homes.map((node) => ({ node, condition })));
    const tries = [...conditional, ...candidates.map((node) => ({ node, condition: '' }))].map((each) => ({
      ...each,
      lost: new AbortController(),
    }));
    const silent = new Set<string>();
    let turn: Promise<unknown> = Promise.resolve();
    const answers = tries.map(({ node, condition, lost }) => {
      const over = AbortSignal.any([signal, lost.signal]);
      const opened = turn.then(() => {
        over.throwIfAborted();
        if (condition !== '') silent.add(node);
        return this.open(node, query + condition, over);
      });
      opened.catch((error: unknown) => isAnswer(error) && silent.delete(node));
      if (condition !== '') turn = turn.then(() => failedOrLate(opened));
      return opened.then((body) => ({ node, lost, reader: body.getReader() }));
    });
    // A home's reason for declining is not the officer's concern.
    const winner = await Promise.any(answers).catch((error: unknown) => {
      throw new AggregateError((error as AggregateError).errors.slice(conditional.length));
    });
    for (const { lost } of tries) if (lost !== winner.lost) lost.abort();
    for (const node of silent) if (node !== winner.node) this.shunnedUntilMs.set(node, performance.now() + SHUNNED_MS);
    return winner;
  }

  private someOf(nodes: string[]): string[] {
    const start = Math.floor(this.random() * nodes.length);
    return [...nodes.slice(start), ...nodes.slice(0, start)].slice(0, CANDIDATES);
  }
}

function failedOrLate(answer: Promise<unknown>): Promise<void> {
  return new Promise((resolve) => {
    setTimeout(resolve, HEAD_START_MS);
    answer.catch(() => resolve());
  });
}
