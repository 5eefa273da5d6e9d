const WHOLE_SHARE = 0.9;
/** By then every sensor that is coming back has reported, and what is missing has gone. */
const LONGEST_MS = 90_000;
const SETTLE_MS = 20_000;

/** After an outage the tracks come back one by one, as their sensors report. Until they have, the picture is not whole. */
export class Recovery {
  private expected = 0;
  private endsAtMs = Infinity;
  private dipped = false;

  /** The picture has stopped, with this many live tracks in view. */
  onOutage(liveTracks: number): void {
    this.expected = Math.max(this.expected, liveTracks);
    this.endsAtMs = Infinity;
  }

  /** The share of the tracks that are back, while too few are. */
  shareBack(liveTracks: () => number, nowMs: number): number | undefined {
    if (this.expected === 0) return undefined;
    this.endsAtMs = Math.min(this.endsAtMs, nowMs + LONGEST_MS);
    const share = liveTracks() / this.expected;
    if (share < WHOLE_SHARE && nowMs < this.endsAtMs) {
      this.dipped = true;
      return share;
    }
    // The first frames after an outage still have the old tracks, which go a moment later.
    if (this.dipped || nowMs >= this.endsAtMs - LONGEST_MS + SETTLE_MS) [this.expected, this.dipped] = [0, false];
    return undefined;
  }
}
