import type { Alert } from '../server/shapes';

const BEAT_S = 0.25;
const FADE_S = 0.01;
const LOUDNESS = 0.3;

export type Tone = Alert['priority'] | 'urgency';

/** The pitch of each beat in hertz, 0 for a rest, and how often it comes round. The first is the radiotelephone alarm. */
const SIGNALS: Record<Tone, { beats: number[]; everyS: number }> = {
  emergency: { beats: [2200, 1300, 2200, 1300, 2200, 1300], everyS: 3 },
  urgency: { beats: [0, 0, 0, 0, 0, 0, 1700, 1700, 0, 1700, 1700], everyS: 6 },
  alarm: { beats: [1000, 0, 1000, 0, 1000], everyS: 7 },
  warning: { beats: [800, 0, 800], everyS: 15 },
  caution: { beats: [600], everyS: 30 },
};

/** Sounds until the function returned is called. It loops with no timer, which a hidden window would slow down. */
export function ring(audio: AudioContext, tone: Tone): () => void {
  const { beats, everyS } = SIGNALS[tone];
  const { sampleRate } = audio;
  const buffer = audio.createBuffer(1, everyS * sampleRate, sampleRate);
  const samples = Float32Array.from({ length: beats.length * BEAT_S * sampleRate }, (_, index) => {
    const seconds = (index / sampleRate) % BEAT_S;
    const fade = Math.min(1, seconds / FADE_S, (BEAT_S - seconds) / FADE_S);
    return LOUDNESS * fade * Math.sin(2 * Math.PI * seconds * (beats[Math.floor(index / sampleRate / BEAT_S)] ?? 0));
  });
  buffer.copyToChannel(samples, 0);
  const source = new AudioBufferSourceNode(audio, { buffer, loop: true });
  source.connect(audio.destination);
  source.start();
  return () => source.stop();
}
