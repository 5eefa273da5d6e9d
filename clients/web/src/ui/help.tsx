import { helpOpen } from '../state/store';
import { SHORTCUTS } from './keys';
import { Modal } from './modal';

const ON_THE_MAP = [
  ['← ↑ → ↓', 'Move the map, or move through a list'],
  ['+ −', 'Zoom'],
  ['Enter', 'Select the track nearest the crosshair, or mark a point'],
];

export function Help() {
  if (!helpOpen.value) return null;
  const keys = [...ON_THE_MAP, ...Object.entries(SHORTCUTS).map(([key, [does]]) => [key, does])];
  return (
    <Modal title="Keyboard" onClose={() => (helpOpen.value = false)}>
      <dl class="facts">
        {keys.map(([key, does]) => (
          <>
            <dt>
              <kbd>{key}</kbd>
            </dt>
            <dd>{does}</dd>
          </>
        ))}
      </dl>
      <form method="dialog">
        <button>Close</button> <a href="/assets/licences.txt">Licences</a>
      </form>
    </Modal>
  );
}
