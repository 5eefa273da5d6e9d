import { spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { vi } from 'vitest';

/** `run-tests` puts it there. */
const PROGRAM = resolve(import.meta.dirname, '../../../../target/keycloak');

export const PASSWORD = 'a long password';
export const CLIENT = { client_id: 'harbor-watch', client_secret: 'a secret of the client' };

/** A real provider, with one realm. */
export class Keycloak {
  private readonly folder = mkdtempSync(join(tmpdir(), 'harbor-watch-keycloak-'));
  private process?: ChildProcess;
  private origin = '';

  get issuer(): string {
    return `${this.origin}/realms/coast`;
  }

  /** @param people by name, their groups */
  async start(port: number, pages: string[], people: Record<string, string[]>): Promise<void> {
    this.origin = `http://127.0.0.1:${port}`;
    const mapper = { 'claim.name': 'groups', 'full.path': 'false', 'id.token.claim': 'true' };
    const realm = {
      realm: 'coast',
      enabled: true,
      groups: [...new Set(Object.values(people).flat())].map((name) => ({ name })),
      users: Object.entries(people).map(([username, groups]) => ({
        id: username,
        username,
        groups,
        enabled: true,
        email: `${username}@example.org`,
        firstName: username,
        lastName: 'Test',
        realmRoles: ['offline_access'],
        credentials: [{ type: 'password', value: PASSWORD }],
      })),
      clients: [
        {
          clientId: CLIENT.client_id,
          secret: CLIENT.client_secret,
          redirectUris: pages,
          protocolMappers: [
            {
              name: 'groups',
              protocol: 'openid-connect',
              protocolMapper: 'oidc-group-membership-mapper',
              config: mapper,
            },
          ],
        },
      ],
    };
    cpSync(PROGRAM, this.folder, { recursive: true, dereference: true });
    mkdirSync(join(this.folder, 'data/import'), { recursive: true });
    writeFileSync(join(this.folder, 'data/import/coast-realm.json'), JSON.stringify(realm));
    this.process = spawn(
      join(this.folder, 'bin/kc.sh'),
      ['start-dev', '--import-realm', '--http-host=127.0.0.1', `--http-port=${port}`],
      {
        detached: true,
        stdio: ['ignore', 'ignore', 'inherit'],
        env: {
          ...process.env,
          KC_BOOTSTRAP_ADMIN_USERNAME: 'admin',
          KC_BOOTSTRAP_ADMIN_PASSWORD: PASSWORD,
          JAVA_OPTS_APPEND: '-XX:TieredStopAtLevel=1',
        },
      },
    );
    await vi.waitFor(() => this.order('GET', ''), { timeout: 500_000, interval: 1000 });
  }

  /** To its script and whatever that has started. */
  signal(signal: 'SIGKILL' | 'SIGSTOP' | 'SIGCONT'): void {
    if (this.process?.pid) process.kill(-this.process.pid, signal);
  }

  /** As its administrator. */
  async order(method: string, path: string, body?: object): Promise<void> {
    const signedIn = await fetch(`${this.origin}/realms/master/protocol/openid-connect/token`, {
      method: 'POST',
      body: new URLSearchParams({
        grant_type: 'password',
        client_id: 'admin-cli',
        username: 'admin',
        password: PASSWORD,
      }),
    });
    const { access_token } = (await signedIn.json()) as { access_token: string };
    const reply = await fetch(`${this.origin}/admin/realms/coast${path}`, {
      method,
      headers: { Authorization: `Bearer ${access_token}`, 'Content-Type': 'application/json' },
      body: JSON.stringify(body),
    });
    if (!reply.ok) throw new Error(`Keycloak answered ${reply.status}.`);
  }

  async stop(): Promise<void> {
    if (this.process?.exitCode === null) {
      this.signal('SIGKILL');
      await once(this.process, 'exit');
    }
    rmSync(this.folder, { recursive: true, force: true, maxRetries: 5 });
  }
}
