/** A node's reply with an error status. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** With something to post, it is a POST. */
export async function request(url: string, token: string, signal: AbortSignal, posted?: object): Promise<Response> {
  const post = posted && { method: 'POST', body: JSON.stringify(posted) };
  const response = await fetch(url, {
    ...post,
    headers: { Authorization: `Bearer ${token}` },
    signal,
    cache: 'no-store',
  });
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

export function isBadToken(error: unknown): boolean {
  const cause = causeOf(error);
  return cause instanceof Refusal && (cause.status === 401 || cause.status === 403);
}

/** A failure in words for an officer. */
export function explain(error: unknown): string {
  const cause = causeOf(error);
  const unreachable = cause instanceof TypeError || cause instanceof DOMException;
  return cause instanceof Error && !unreachable ? cause.message : 'No node can be reached.';
}
