import type { Frame } from './frames';

/** The officer is warned when the picture is this far behind: longer than a takeover, and within 3 s. */
export const WARN_AFTER_MS = 2400;
/** A shard this far behind would be listed as stale. If none is, the node's own clock is wrong. */
const WRONG_CLOCK_MS = 15_000;
/** The clock follows the node's at once when they differ by more than delivery can explain. */
const CLOCK_STEP_MS = 1500;

/** The cluster's time and the picture's age, free of this computer's wall clock. */
export class Freshness {
  private offsetMs = 0;
  private heardAtMs: number;
  private behindMs = 0;

  constructor(private readonly monotonicMs: () => number) {
    this.heardAtMs = monotonicMs();
  }

  hear({ nowMs, stalestMs, staleShards }: Pick<Frame, 'nowMs' | 'stalestMs' | 'staleShards'>): void {
    const wrongClock = staleShards.length === 0 && Math.abs(nowMs - stalestMs) > WRONG_CLOCK_MS;
    const clusterMs = wrongClock ? stalestMs : nowMs;
    this.heardAtMs = this.monotonicMs();
    this.behindMs = Math.max(0, clusterMs - stalestMs);
    const stepMs = clusterMs - this.nowMs();
    this.offsetMs += Math.abs(stepMs) > CLOCK_STEP_MS ? stepMs : stepMs / 16;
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
