import { spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { createServer, type AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { createInterface } from 'node:readline';
import { setTimeout as delay } from 'node:timers/promises';

const LAUNCHER = resolve(import.meta.dirname, '../../../../harbor-watch');
export const NODES = [1, 2, 3];
const SENSOR = /"sensor":"[^"\\]+"/g;

/** Below the ports that the system gives to outgoing connections, and apart from those of test files that run beside. */
async function freeBasePort(): Promise<number> {
  const pool = Number(process.env.VITEST_POOL_ID ?? 0);
  // A node also takes the port 300 above its own, so six files fill 600 ports.
  const basePort =
    Number(process.env.BASE_PORT ?? 23_000) +
    600 * Math.floor(pool / 6) +
    50 * (pool % 6) +
    10 * Math.floor(Math.random() * 5);
  const probe = createServer().listen(basePort + 1, '127.0.0.1');
  try {
    await once(probe, 'listening');
    return (probe.address() as AddressInfo).port - 1;
  } catch {
    return await freeBasePort();
  } finally {
    probe.close();
  }
}

/** Real nodes, started as a user starts them. */
export class Cluster {
  private readonly folder = mkdtempSync(join(tmpdir(), 'harbor-watch-console-'));
  readonly data = join(this.folder, 'cluster');
  private readonly processes: ChildProcess[] = [];
  private readonly sensors = new Set<string>();
  private basePort = 0;
  token = '';

  constructor(
    private readonly size = NODES.length,
    private readonly options: string[] = [],
  ) {}

  async start(): Promise<void> {
    this.basePort = await freeBasePort();
    const ports = ['--base-port', String(this.basePort)];
    const { stdout, stderr } = this.run(
      'cluster',
      '--nodes',
      String(this.size),
      '--data',
      this.data,
      ...ports,
      ...this.options,
    );
    let complaints = '';
    stderr.on('data', (text: Buffer) => (complaints += text.toString()));
    for await (const line of createInterface(stdout)) {
      if (line !== 'ready') continue;
      this.token = readFileSync(join(this.data, 'admin.token'), 'utf8').trim();
      return;
    }
    throw new Error(`The cluster did not start:\n${complaints}`);
  }

  /** Runs a command of the launcher until the cluster stops. */
  run(...command: string[]) {
    const child = spawn(LAUNCHER, command, { stdio: ['pipe', 'pipe', 'pipe'] });
    child.stdout.resume();
    child.stderr.resume();
    this.processes.push(child);
    return child;
  }

  url(node: number): string {
    return `http://127.0.0.1:${this.basePort + node}`;
  }

  signal(node: number, signal: 'SIGKILL' | 'SIGSTOP' | 'SIGCONT'): void {
    process.kill(Number(readFileSync(join(this.data, `node-${node}.pid`), 'utf8')), signal);
  }

  /** Starts a node again that was killed. */
  restart(node: number): void {
    this.run('node', join(this.data, `node-${node}.yaml`));
  }

  /** Issues a token, and returns its secret. */
  async issue(name: string, role: string): Promise<string> {
    const headers = { Authorization: `Bearer ${this.token}` };
    const body = JSON.stringify({ name, role });
    const response = await fetch(`${this.url(1)}/v1/tokens`, { method: 'POST', headers, body });
    return ((await response.json()) as { token: string }).token;
  }

  /** Posts to the first node that takes it, and returns whether one did. */
  async post(path: string, body: string): Promise<boolean> {
    if (path === '/v1/observations') for (const [sensor] of body.matchAll(SENSOR)) this.sensors.add(sensor);
    const headers = { Authorization: `Bearer ${this.token}` };
    for (const node of Array.from({ length: this.size }, (_, index) => this.size - index)) {
      const signal = AbortSignal.timeout(2000);
      const response = await fetch(this.url(node) + path, { method: 'POST', headers, body, signal }).catch(() => null);
      // A busy node answers 200 too, and lists the lines that it did not save.
      const reply = response?.ok ? await response.text().catch(() => undefined) : undefined;
      if (reply !== undefined && !reply.includes('"reason":"overload"')) return true;
    }
    return false;
  }

  /** Posts until a node takes it, as a sensor does. */
  async save(path: string, body: string): Promise<void> {
    const untilMs = Date.now() + 45_000;
    while (!(await this.post(path, body))) {
      if (Date.now() > untilMs) throw new Error(`No node took a post to ${path}: ${body}`);
      await delay(200);
    }
  }

  /** A test's sensors fall silent at its end. On a slow machine they would raise alerts in the middle of a later test. */
  async forgetSensors(): Promise<void> {
    for (const sensor of this.sensors)
      if (await this.post('/v1/sensors', `{${sensor},"action":"forget"}`)) this.sensors.delete(sensor);
  }

  /** Returns the status. */
  async send(method: string, path: string, body?: object): Promise<number> {
    const headers = { Authorization: `Bearer ${this.token}` };
    return (await fetch(this.url(1) + path, { method, headers, body: JSON.stringify(body) })).status;
  }

  async read<T>(path: string): Promise<T> {
    const response = await fetch(this.url(1) + path, { headers: { Authorization: `Bearer ${this.token}` } });
    if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
    return (await response.json()) as T;
  }

  async stop(): Promise<void> {
    const running = this.processes.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => (child.kill(), once(child, 'exit'))));
    rmSync(this.folder, { recursive: true, force: true });
  }
}
