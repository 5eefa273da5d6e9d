import { MessageSplitter } from './bytes';
import { FrameDecoder, type Frame } from './frames';
import { LagWatch } from './lag';

/** Three of a busy node's frames. After failures the wait grows, so that a slow network gets through in the end. */
const SILENCE_MS = 750;
const MAX_SILENCE_MS = 4000;
/** A node that answers but has no picture for this long is probably cut off. */
const WAITING_MS = 6000;
const RETRY_MS = 250;
/** Several are tried at once, because a second frozen node must not cost a second wait. */
const CANDIDATES = 3;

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
  private session?: AbortController;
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
  }

  /** Replaces the view with another. */
  watch(query: string): void {
    this.close();
    this.session = new AbortController();
    void this.keepOpen(query, this.session.signal);
  }

  close(): void {
    this.session?.abort();
  }

  private async keepOpen(query: string, closed: AbortSignal): Promise<void> {
    let candidates = [this.node];
    for (let failures = 0; ; failures++) {
      const patienceMs = Math.min(MAX_SILENCE_MS, SILENCE_MS * (1 + Math.max(0, failures - 1) / 2));
      try {
        await this.follow(candidates, query, closed, patienceMs, () => (failures = 0));
      } catch (error) {
        if (!closed.aborted) this.listener.onFailure(error);
      }
      if (failures > 0) await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      if (closed.aborted) return;
      const others = this.nodes.filter((node) => node !== this.node);
      candidates = this.someOf(failures % 2 === 0 && others.length > 0 ? others : [this.node, ...others]);
      if (this.fresher.length > 0) candidates = this.fresher.splice(0);
    }
  }

  /** Reads from the first candidate to answer, until it fails. */
  private async follow(candidates: string[], query: string, closed: AbortSignal, patienceMs: number, ok: () => void) {
    const askedAtMs = performance.now();
    const attempt = new AbortController();
    const giveUpAfter = (ms: number, reason: string) => setTimeout(() => attempt.abort(new Error(reason)), ms);
    const waiting = giveUpAfter(WAITING_MS, 'The node has no picture to give.');
    let silence = giveUpAfter(patienceMs, 'No node answers.');
    try {
      const { node, reader } = await this.firstToAnswer(candidates, query, AbortSignal.any([closed, attempt.signal]));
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

  private async firstToAnswer(candidates: string[], query: string, signal: AbortSignal): Promise<Stream> {
    const tries = candidates.map((node) => ({ node, lost: new AbortController() }));
    const winner = await Promise.any(
      tries.map(async ({ node, lost }) => {
        const body = await this.open(node, query, AbortSignal.any([signal, lost.signal]));
        return { node, reader: body.getReader() };
      }),
    );
    for (const { node, lost } of tries) if (node !== winner.node) lost.abort();
    return winner;
  }

  private someOf(nodes: string[]): string[] {
    const start = Math.floor(this.random() * nodes.length);
    return [...nodes.slice(start), ...nodes.slice(0, start)].slice(0, CANDIDATES);
  }
}
