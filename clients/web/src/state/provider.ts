/** Sign-in through the cluster's OpenID Connect provider, which ends in a token like any other. */
import { signal } from '@preact/signals';
import { explain, request, requestAny } from '../server/request';
import { nodesInOrder, tellAny } from './ask';
import { markBrowser } from './browser';
import { beginWatch, resumeLeaving } from './leaving';
import { signIn, signInProblem, token } from './session';

const KEY = 'harbor-watch-sign-in';
const TIMEOUT_MS = 20_000;
const PROBE_MS = 5000;
const GO_ON = 'sign-in';
const RENEW_EVERY_MS = 600_000;
const PAGE = `${location.origin}/`;

/** What the tab keeps while it is at the provider's. */
interface Attempt {
  state: string;
  verifier: string;
  view: string;
}

export const providerUrl = signal<string>();
export const isFinishing = signal(false);

const base64Url = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll('+', '-')
    .replaceAll('/', '_')
    .replaceAll('=', '');
const secret = () => base64Url(crypto.getRandomValues(new Uint8Array(32)));

/** The page's own node may have died since the page was loaded. */
async function findOffer(): Promise<{ origin: string; url?: string }> {
  const living = await requestAny([...new Set([location.origin, ...nodesInOrder()])], (node) =>
    request(`${node}/v1/sign-in`, '', AbortSignal.timeout(PROBE_MS)),
  );
  return { ...((await living.json()) as { url?: string }), origin: new URL(living.url).origin };
}

const showProblem = (error: unknown) => (signInProblem.value = explain(error));

export const goToProvider = () => void leaveForProvider().catch(showProblem);

async function leaveForProvider(): Promise<void> {
  const { origin, url } = await findOffer();
  // The provider returns to the page's own address, so that must be a living node's.
  if (origin !== location.origin) {
    location.assign(`${origin}/?${GO_ON}${location.hash}`);
    return;
  }
  if (!url) throw new Error('This cluster has no provider to sign in with.');
  const attempt: Attempt = { state: secret(), verifier: secret(), view: location.hash };
  const digest = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(attempt.verifier));
  const challenge = base64Url(new Uint8Array(digest));
  sessionStorage.setItem(KEY, JSON.stringify(attempt));
  const fields = {
    redirect_uri: PAGE,
    state: attempt.state,
    nonce: challenge,
    code_challenge: challenge,
    code_challenge_method: 'S256',
  };
  location.assign(`${url}&${new URLSearchParams(fields).toString()}`);
}

async function comeBack(answer: URLSearchParams): Promise<void> {
  const attempt = JSON.parse(sessionStorage.getItem(KEY) ?? 'null') as Attempt | null;
  sessionStorage.removeItem(KEY);
  history.replaceState(null, '', '/');
  if (attempt?.state !== answer.get('state')) throw new Error('That sign-in was not begun in this tab. Try again.');
  location.hash = attempt.view;
  const code = answer.get('code');
  if (code === null) throw new Error(`The provider said: ${answer.get('error_description') ?? answer.get('error')}`);
  markBrowser();
  const proof = { code, verifier: attempt.verifier, redirect_uri: PAGE };
  const reply = await request('/v1/sign-in', '', AbortSignal.timeout(TIMEOUT_MS), proof);
  const session = (await reply.json()) as { token: string };
  const caller = await request('/v1/whoami', session.token, AbortSignal.timeout(TIMEOUT_MS));
  const { name } = (await caller.json()) as { name: string };
  beginWatch(session.token, name);
  signIn(session.token);
}

export function startSignIn(): void {
  resumeLeaving();
  const answer = new URLSearchParams(location.search);
  if (answer.has('state')) {
    isFinishing.value = true;
    comeBack(answer)
      .catch(showProblem)
      .finally(() => (isFinishing.value = false));
  } else if (answer.has(GO_ON)) {
    history.replaceState(null, '', `/${location.hash}`);
    goToProvider();
  }
  // Without an answer, the last offer stands, and so does the field for a token.
  token.subscribe(() => void findOffer().then(({ url }) => (providerUrl.value = url), console.warn));
  // A session outlasts seventy of these that fail.
  setInterval(() => void (token.peek() && tellAny('POST', '/v1/session').catch(console.warn)), RENEW_EVERY_MS);
}
