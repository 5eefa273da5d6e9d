import { once } from 'node:events';
import { connect, createServer, type AddressInfo, type Socket } from 'node:net';
import { onTestFinished } from 'vitest';

/** A SOCKS proxy to this machine's ports that buffers, as `ssh -D` does, and fails on request. It ends with the test. */
export class Tunnel {
  private readonly open = new Map<Socket, { port: number; silent: boolean }>();
  private slowFromMs = Infinity;
  private silent = false;
  private isOpen: (port: number) => boolean = () => true;
  private readonly server = createServer((browser) => void this.carry(browser).catch(() => browser.destroy()));

  /** Returns the browser's setting. */
  async start(): Promise<{ proxy: { server: string } }> {
    await once(this.server.listen(0, '127.0.0.1'), 'listening');
    onTestFinished(() => {
      this.server.close();
      this.allow(() => false);
    });
    return { proxy: { server: `socks5://127.0.0.1:${(this.server.address() as AddressInfo).port}` } };
  }

  /** From now on each connection delivers at half the speed at which it is fed. */
  slowDown(): void {
    this.slowFromMs = Date.now();
  }

  /** Connections stay open and deliver nothing. Those that were silenced never recover. */
  setSilent(silent: boolean): void {
    this.silent = silent;
    for (const each of this.open.values()) each.silent ||= silent;
  }

  allow(isOpen: (port: number) => boolean): void {
    this.isOpen = isOpen;
    for (const [browser, { port }] of this.open) if (!isOpen(port)) browser.destroy();
  }

  private async carry(browser: Socket): Promise<void> {
    browser.on('error', () => browser.destroy());
    await once(browser, 'data');
    browser.write(Uint8Array.of(5, 0));
    const [wanted] = (await once(browser, 'data')) as [Buffer];
    const state = { port: wanted.readUInt16BE(wanted.length - 2), silent: this.silent };
    if (!wanted.includes('127.0.0.1') || !this.isOpen(state.port)) return void browser.destroy();
    this.open.set(browser, state);
    const openedMs = Date.now();
    const node = connect(state.port, '127.0.0.1');
    const deliver = (act: () => void) => {
      const lateMs = Date.now() - Math.max(openedMs, this.slowFromMs);
      const dueMs = Date.now() + lateMs;
      queue = queue.then(async () => {
        if (dueMs > Date.now()) await new Promise((resolve) => setTimeout(resolve, dueMs - Date.now()));
        if (!state.silent) act();
      });
    };
    let queue = Promise.resolve();
    node.on('data', (bytes) => deliver(() => browser.write(bytes)));
    node.on('error', () => node.destroy()).on('close', () => deliver(() => browser.end()));
    browser.on('close', () => (node.destroy(), this.open.delete(browser)));
    browser.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    browser.pipe(node);
  }
}
