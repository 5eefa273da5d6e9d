import type { Frame, Update } from './frames';
import { Mover } from './mover';

const REMEMBERED_MERGES = 4096;

/** A track as the stream last gave it, shown as stale while nothing can vouch for it. */
class Entry extends Mover {
  constructor(
    public reported: Update,
    public frameNumber: number,
  ) {
    super(reported.track);
  }

  setStale(stale: boolean, nowMs: number): void {
    if (stale === (this.track.state === 'stale') || this.track.state === 'plot') return;
    if (stale) {
      this.track = { ...this.track, state: 'stale' };
      this.stopsAtMs = Math.min(this.stopsAtMs, nowMs);
    } else {
      this.update(this.reported.track, nowMs);
    }
  }
}

/** The tracks in view. It outlives streams and nodes, and never takes a lower version of a track. */
export class Picture {
  private readonly entries = new Map<string, Entry>();
  private readonly survivors = new Map<string, string>();
  private frameNumber = 0;
  private staleKey = '';

  get size(): number {
    return this.entries.size;
  }

  liveCount(): number {
    let live = 0;
    for (const { reported } of this.entries.values()) if (['live', 'coasting'].includes(reported.track.state)) live++;
    return live;
  }

  movers(): Iterable<Mover> {
    return this.entries.values();
  }

  get(id: string): Mover | undefined {
    return this.entries.get(id);
  }

  /** The track that carries an id on, after any merges. */
  survivorOf(id: string): string {
    const into = this.survivors.get(id);
    return into === undefined ? id : this.survivorOf(into);
  }

  /** Returns whether anything changed. */
  apply(frame: Frame, nowMs: number): boolean {
    const frameNumber = ++this.frameNumber;
    for (const update of frame.updates) {
      const entry = this.entries.get(update.track.id);
      if (!entry) {
        this.entries.set(update.track.id, new Entry(update, frameNumber));
        continue;
      }
      entry.frameNumber = frameNumber;
      if (update.track.version < entry.track.version) continue;
      entry.reported = update;
      entry.update(update.track, nowMs);
    }
    for (const { id, into } of frame.gone) {
      this.entries.delete(id);
      if (into !== undefined) this.rememberMerge(id, into);
    }
    if (frame.content === 'whole') {
      for (const [id, entry] of this.entries) if (entry.frameNumber !== frameNumber) this.entries.delete(id);
    }
    const staleKey = frame.staleShards.join();
    const changed = frame.content === 'whole' || frame.updates.length + frame.gone.length > 0;
    if (staleKey === this.staleKey && !(changed && staleKey !== '')) return changed;
    this.staleKey = staleKey;
    const staleShards = new Set(frame.staleShards);
    for (const entry of this.entries.values()) entry.setStale(staleShards.has(entry.reported.shard), nowMs);
    return true;
  }

  /** Shows every track as stale, and stops it, until the next frame. */
  freeze(nowMs: number): void {
    this.staleKey = 'all';
    for (const entry of this.entries.values()) entry.setStale(true, nowMs);
  }

  private rememberMerge(id: string, into: string): void {
    if (this.survivorOf(into) === id) return;
    this.survivors.set(id, into);
    const [oldest] = this.survivors.keys();
    if (oldest !== undefined && this.survivors.size > REMEMBERED_MERGES) this.survivors.delete(oldest);
  }
}
