import { useSignal } from '@preact/signals';
import { clockText } from '../geo/units';
import icon from '../icon.svg';
import { fragment } from '../state/address';
import { draftCall } from '../state/calls';
import { leave } from '../state/leaving';
import { caller, cluster, isExercise, isPartner } from '../state/remote';
import { PAGES } from '../state/settings';
import { change, helpOpen, page, paletteName, ruler, settings, status } from '../state/store';
import { areasOpen } from './areas';
import { togglePalette, toggleRuler } from './keys';
import { Search } from './search';
import { trustOf } from './trust';

/** The one that this page is of. The build sets it. */
declare const RELEASE: string;

const CONFIRM_MS = 2000;

export function TopBar() {
  return (
    <header class="top">
      <h1>
        <img src={icon} alt="" /> <span>Harbor Watch</span>
      </h1>
      <nav>
        {PAGES.filter((name) => name === 'live' || !isPartner.value).map((name) => (
          <button aria-current={page.value === name} onClick={() => change({ page: name })}>
            {name}
          </button>
        ))}
      </nav>
      <Search />
      {page.value !== 'health' && (
        <button aria-pressed={settings.value.list} onClick={() => change({ list: !settings.value.list })}>
          List
        </button>
      )}
      <button aria-pressed={ruler.value !== undefined} onClick={toggleRuler}>
        Range
      </button>
      {!isPartner.value && (
        <button class="problem" onClick={() => draftCall()}>
          Report distress
        </button>
      )}
      {!isPartner.value && <button onClick={() => (areasOpen.value = true)}>Areas</button>}
      <ShareLink />
      <button onClick={togglePalette}>{paletteName.value === 'day' ? 'Night' : 'Day'}</button>
      <button class="keys" onClick={() => (helpOpen.value = true)}>
        Keys
      </button>
      <OtherRelease />
      <bdi class="officer">{caller.value.reply?.name}</bdi>
      <button onClick={leave}>Sign out</button>
      <LinkState />
    </header>
  );
}

/** The address bar keeps the node that served the page, which may since have died. This names the node in use. */
function ShareLink() {
  const href = `${status.value.node}/${fragment.value}`;
  const copied = useSignal(false);
  const confirm = () => {
    copied.value = true;
    setTimeout(() => (copied.value = false), CONFIRM_MS);
  };
  const offer = () => void prompt('Copy this link', href);
  const copy = (event: Event) => {
    event.preventDefault();
    if (isSecureContext) navigator.clipboard.writeText(href).then(confirm, offer);
    else offer();
  };
  return (
    <a class="share" href={href} onClick={copy} aria-live="polite">
      {copied.value ? 'Copied ✓' : 'Copy link'}
    </a>
  );
}

/** A reload blanks the screen for a moment, so the officer chooses when. Until all nodes are up and agree, it could bring the same page or none. */
function OtherRelease() {
  const nodes = cluster.value.reply?.nodes ?? [];
  const other = nodes[0]?.version ?? RELEASE;
  return (
    other !== RELEASE &&
    nodes.every(({ up, version }) => up && version === other) && (
      <button onClick={() => location.reload()}>Load console {other}</button>
    )
  );
}

function LinkState() {
  const { node, nowMs } = status.value;
  const shown = page.value === 'playback' ? 'playback' : trustOf(status.value).level;
  const nodes = cluster.value.reply?.nodes ?? [];
  const id = nodes.find(({ url }) => url === node.replace('//localhost:', '//127.0.0.1:'))?.id;
  const down = nodes.filter(({ up }) => !up).length;
  return (
    <p class="link" data-level={shown}>
      <strong>{shown === 'live' && isExercise.value ? 'exercise' : shown}</strong>
      <span class="node">{id === undefined ? new URL(node).host : `node ${id}`}</span>
      {down > 0 && <span class="problem">{down} down</span>}
      {nowMs > 0 && <time>{clockText(nowMs)}</time>}
    </p>
  );
}
