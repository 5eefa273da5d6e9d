import { computed, effect, signal, type ReadonlySignal } from '@preact/signals';
import { token } from '../state/session';
import { status } from '../state/store';
import { explain, Refusal, request } from './request';

const TIMEOUT_MS = 8000;
const RETRY_MS = 1000;

/** Requests go where the picture comes from, so they move with it. */
const node = computed(() => status.value.node);

export interface Answer<T> {
  /** The last good reply, kept through failures. */
  reply?: T;
  problem?: string;
}

/**
 * Asks for a path again and again, for as long as `pathOf` gives one. Without a period, until it is answered. A change
 * of `prompt` makes it ask at once.
 */
export function poll<T>(
  pathOf: () => string | false,
  periodMs?: number,
  prompt?: ReadonlySignal<unknown>,
): ReadonlySignal<Answer<T>> {
  const answer = signal<Answer<T>>({});
  const path = computed(() => token.value !== '' && pathOf());
  let subject: string | undefined;
  let answeredPrompt: unknown;
  effect(() => {
    const asked = path.value;
    const now = `${token.value} ${asked}`;
    if (now !== subject) [answer.value, subject] = [{}, now];
    const prompted = prompt?.value;
    const isAnswered = answer.peek().reply !== undefined && prompted === answeredPrompt;
    if (asked === false || (isAnswered && periodMs === undefined)) return;
    const url = node.value + asked;
    const stop = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const ask = async () => {
      let waitMs = periodMs;
      try {
        const response = await request(
          url,
          token.peek(),
          AbortSignal.any([stop.signal, AbortSignal.timeout(TIMEOUT_MS)]),
        );
        const reply = (await response.json()) as T;
        if (!stop.signal.aborted) [answer.value, answeredPrompt] = [{ reply }, prompted];
      } catch (error) {
        if (stop.signal.aborted) return;
        answer.value = { ...answer.peek(), problem: explain(error) };
        waitMs = error instanceof Refusal && error.status === 403 ? undefined : RETRY_MS;
      }
      if (waitMs !== undefined && !stop.signal.aborted) timer = setTimeout(() => void ask(), waitMs);
    };
    void ask();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  });
  return answer;
}
