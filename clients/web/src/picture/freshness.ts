import type { Frame } from './frames';

/** The officer is warned when the picture is this far behind: longer than a takeover, and within 3 s. */
export const WARN_AFTER_MS = 2400;
/** A shard this far behind would be listed as stale. If none is, the node's own clock is wrong. */
const WRONG_CLOCK_MS = 15_000;
/** How fast two clocks may part. */
const DRIFT = 0.001;

/** The cluster's time and the picture's age, free of this computer's wall clock. */
export class Freshness {
  /** How much longer the last frame was on its way than the quickest. */
  transitMs = 0;
  private offsetMs = 0;
  private heardAtMs: number;
  private behindMs = 0;
  private last = { clusterMs: 0, askedAtMs: NaN };

  constructor(private readonly monotonicMs: () => number) {
    this.heardAtMs = monotonicMs();
  }

  /**
   * A frame was made after its stream was asked for, and before it came. Within those bounds the clock runs on by
   * itself, so a frame that was held up on its way counts as old.
   */
  hear({ nowMs, stalestMs, staleShards }: Pick<Frame, 'nowMs' | 'stalestMs' | 'staleShards'>, askedAtMs: number): void {
    const wrongClock = staleShards.length === 0 && Math.abs(nowMs - stalestMs) > WRONG_CLOCK_MS;
    const clusterMs = wrongClock ? stalestMs : nowMs;
    const cameAtMs = this.monotonicMs();
    const leastMs = clusterMs - cameAtMs;
    // No delay turns a stream's time back.
    const setBack = askedAtMs === this.last.askedAtMs && clusterMs < this.last.clusterMs;
    const keptMs = setBack ? leastMs + this.transitMs : this.offsetMs - DRIFT * (cameAtMs - this.heardAtMs);
    this.offsetMs = Math.max(leastMs, Math.min(keptMs, clusterMs - askedAtMs));
    this.transitMs = this.offsetMs - leastMs;
    this.behindMs = Math.max(0, clusterMs - stalestMs) + this.transitMs;
    this.heardAtMs = cameAtMs;
    this.last = { clusterMs, askedAtMs };
  }

  nowMs(): number {
    return this.monotonicMs() + this.offsetMs;
  }

  /** Since any node last sent the picture. */
  silentMs(): number {
    return this.monotonicMs() - this.heardAtMs;
  }

  /** How old the stalest part of the picture is. */
  ageMs(): number {
    return this.behindMs + this.silentMs();
  }
}
