/** A node's reply with an error status. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export function request(
  url: string,
  token: string,
  signal: AbortSignal,
  posted?: object,
  method = posted ? 'POST' : 'GET',
  headers?: Record<string, string>,
): Promise<Response> {
  return send(url, token, { signal, method, headers, body: posted && JSON.stringify(posted) });
}

/**
 * For a reply that never ends. A browser has six connections to a node for all its windows, so six views would hold up
 * every other request. But it keeps those with credentials apart from those without. The page's own files and
 * requests have them only to their own origin, so a view does the opposite. A view needs no cookie.
 */
export function requestView(url: string, token: string, signal: AbortSignal): Promise<Response> {
  return send(url, token, { signal, credentials: new URL(url).origin === location.origin ? 'omit' : 'include' });
}

/**
 * The order in which to ask. An address that is no node's may lead to another node each time, while their own are out of reach.
 * So it has every other turn.
 */
export function turnsOf(first: string, nodes: readonly string[]): string[] {
  const isNode = nodes.includes(first);
  return [first, ...nodes.filter((node) => node !== first).flatMap((node) => (isNode ? [node] : [first, node]))];
}

/** Asks each node in turn until one answers. Only for what may be done twice. */
export async function requestAny(nodes: string[], ask: (node: string) => Promise<Response>): Promise<Response> {
  const failures: unknown[] = [];
  for (const node of nodes) {
    try {
      return await ask(node);
    } catch (error) {
      if (isRefused(error)) throw error;
      failures.push(error);
    }
  }
  throw new AggregateError(failures);
}

/** Whether a node has said that it did not do it. After any other failure, it may have. */
export const isRefused = (error: unknown) => error instanceof Refusal && error.status < 500;

export const hasStatus = (error: unknown, status: number) => error instanceof Refusal && error.status === status;

async function send(url: string, token: string, init: RequestInit): Promise<Response> {
  const headers = new Headers(init.headers);
  headers.set('Authorization', `Bearer ${token}`);
  const response = await fetch(url, { ...init, headers, cache: 'no-store' });
  if (response.ok) return response;
  const body = (await response.json().catch(() => ({}))) as { error?: string };
  throw new Refusal(response.status, body.error ?? `The node answered with status ${response.status}.`);
}

/** Of several nodes' failures, a refusal says most. */
function causeOf(error: unknown): unknown {
  if (!(error instanceof AggregateError)) return error;
  const errors = error.errors as unknown[];
  return errors.find((each) => each instanceof Refusal) ?? errors[0];
}

/** Whether some node answered. */
export const isAnswer = (error: unknown) => causeOf(error) instanceof Refusal;

export function isBadToken(error: unknown): boolean {
  const cause = causeOf(error);
  return cause instanceof Refusal && (cause.status === 401 || cause.status === 403);
}

/** A node's reasons for these are written for programs and their operators. */
const OWN_WORDS: Record<number, string> = {
  404: 'The cluster does not know it, or no longer keeps it.',
  429: 'The cluster is too busy for this just now.',
  500: 'The cluster failed at this. Tell its administrator.',
  503: 'The cluster cannot answer just now: some of its nodes are down, cut off or starting.',
};

const asSentence = (text: string) => text.charAt(0).toUpperCase() + text.slice(1) + (/[.!?]$/.test(text) ? '' : '.');

/** A failure in words for an officer. */
export function explain(error: unknown): string {
  const cause = causeOf(error);
  if (cause instanceof Refusal) return OWN_WORDS[cause.status > 500 ? 503 : cause.status] ?? asSentence(cause.message);
  const unreachable = cause instanceof TypeError || cause instanceof DOMException;
  return cause instanceof Error && !unreachable ? cause.message : 'No node can be reached.';
}
