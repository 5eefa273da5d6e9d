import { afterEach, expect, test, vi } from 'vitest';
import { explain, NOT_UPGRADED, requestAny, requestIf } from '../../src/server/request';

afterEach(() => vi.unstubAllGlobals());

/** As the two releases answer a write that rests on a stale copy. */
function answer(address: string): Response {
  const { host, searchParams } = new URL(address);
  const [parameter] = searchParams.keys();
  if (host === 'upgraded') return Response.json({ error: 'changed' }, { status: 412 });
  if (parameter === undefined) return Response.json({ saved: 1 });
  const error = `unknown parameter "${parameter}"; this request takes none in its address`;
  return Response.json({ error }, { status: 400 });
}

test('a write with a condition is not saved by a node that would ignore that', async () => {
  vi.stubGlobal('fetch', answer);
  const write = (...nodes: string[]) =>
    requestAny(nodes, (node) =>
      requestIf(`http://${node}/v1/zones/z`, '', new AbortController().signal, {}, 'PUT', { 'If-Match': '"stale"' }),
    );
  await expect(write('old', 'upgraded')).rejects.toMatchObject({ status: 412 });
  expect(await write('old').catch(explain)).toBe(NOT_UPGRADED);
});
