import { countOf, countText } from '../geo/units';
import { nodeColour } from '../map/palette';
import type { Cluster } from '../server/shapes';
import { cells, cluster } from '../state/remote';
import { FeedTable } from './feed-table';
import { SensorTable } from './sensor-table';
import { Figure, Headings } from './table';

const LAGGING_MS = 1000;

const NodeName = ({ id }: { id: number }) => (
  <>
    <i class="swatch" style={{ background: nodeColour(id) }} />
    node {id}
  </>
);

function Nodes({ nodes, shards }: Cluster) {
  return (
    <table aria-label="Nodes">
      <Headings names={['Node', 'State', 'Address', 'Works on shards', 'Tracks', 'Reports/s']} />
      <tbody>
        {nodes.map(({ id, up, url, waiting }) => {
          const own = shards.filter(({ worker }) => worker === id);
          return (
            <tr>
              <td>
                <NodeName id={id} />
              </td>
              <Figure bad={!up || waiting !== undefined} title={waiting}>
                {up ? (waiting === undefined ? 'up' : 'catching up') : 'down'}
              </Figure>
              <td>{url}</td>
              <td>{own.map((shard) => shard.id).join(', ') || '–'}</td>
              <td>{countText(own.reduce((sum, { tracks }) => sum + tracks, 0))}</td>
              <td>{countText(own.reduce((sum, { load }) => sum + load, 0))}</td>
            </tr>
          );
        })}
      </tbody>
    </table>
  );
}

function Shards({ shards }: Cluster) {
  return (
    <table aria-label="Shards">
      <Headings names={['Shard', 'Worker', 'Replicas on', 'Epoch', 'Cells', 'Tracks', 'Reports/s', 'Lag']} />
      <tbody>
        {shards.map((shard) => (
          <tr>
            <td>{shard.id}</td>
            <Figure bad={!shard.worker}>{shard.worker ? <NodeName id={shard.worker} /> : 'none'}</Figure>
            <td>{shard.replicas.join(', ')}</td>
            <td>{shard.epoch}</td>
            <td>{countText(shard.cells)}</td>
            <td>{shard.worker ? countText(shard.tracks) : '–'}</td>
            <td>{shard.worker ? countText(shard.load) : '–'}</td>
            <Figure bad={shard.lag_ms > LAGGING_MS}>{shard.worker ? `${countText(shard.lag_ms)} ms` : '–'}</Figure>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

export function Health() {
  const { reply = { nodes: [], shards: [] }, problem } = cluster.value;
  return (
    <section class="health" aria-label="Health" tabIndex={0}>
      <h2>Nodes</h2>
      {problem && <p class="problem">These figures are out of date. {problem}</p>}
      <Nodes {...reply} />
      <h2>Shards</h2>
      <Shards {...reply} />
      <FeedTable />
      <SensorTable />
    </section>
  );
}

export function CellLegend() {
  const all = cells.value.reply?.cells ?? [];
  const busiest = all.reduce((most, { load }) => Math.max(most, load), 0);
  return (
    <footer class="legend">
      <strong class="count">{countOf(all.length, 'cell')}</strong>
      {cluster.value.reply?.nodes.map(({ id }) => (
        <span>
          <NodeName id={id} />
        </span>
      ))}
      <span>deeper is busier, up to {countText(busiest)} reports/s</span>
    </footer>
  );
}
