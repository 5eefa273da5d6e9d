const TOLERATED_MS = 1000;
/** Longer than an election, during which every node lags. */
const FIRST_TRIAL_MS = 2000;
const LONGEST_TRIAL_MS = 32_000;
const CALM_MS = 400;
/** What a move to a busy node can cost. */
const MOVE_MS = 2000;

/** Tells when a node's picture stays behind. Lag counts from the freshest that any has been, so clocks need not agree. */
export class LagWatch {
  private leastAgeMs = Infinity;
  private trialMs = FIRST_TRIAL_MS;
  private laggingSinceMs?: number;
  private leftAtMs = 0;
  /** After `shouldLeave`: another node is better only if its own readers lag by less than this. */
  betterLagMs = CALM_MS;

  shouldLeave(logTimeMs: number, nowMs: number): boolean {
    this.leastAgeMs = Math.min(this.leastAgeMs, nowMs - logTimeMs);
    if (nowMs - logTimeMs - this.leastAgeMs <= TOLERATED_MS) {
      this.laggingSinceMs = undefined;
      if (nowMs - this.leftAtMs > LONGEST_TRIAL_MS) this.trialMs = FIRST_TRIAL_MS;
      return false;
    }
    if (nowMs - (this.laggingSinceMs ??= nowMs) < this.trialMs) return false;
    this.betterLagMs = Math.max(CALM_MS, nowMs - logTimeMs - this.leastAgeMs - MOVE_MS);
    // If no node does better, this is how things are now.
    if (this.trialMs === LONGEST_TRIAL_MS) this.leastAgeMs = nowMs - logTimeMs;
    this.trialMs = Math.min(LONGEST_TRIAL_MS, 2 * this.trialMs);
    this.laggingSinceMs = this.leftAtMs = nowMs;
    return true;
  }
}
