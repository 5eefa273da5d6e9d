import { countText, durationText } from '../geo/units';
import { poll } from '../server/polling';
import { page } from '../state/store';
import { Figure, Headings } from './table';

interface Feed {
  feed: string;
  saved: number;
  waiting: number;
  refused: number;
  silent_ms: number;
  missing: boolean;
  muted: boolean;
  sources: { source: string; reports: number; undecodable: number; silent_ms: number; fault?: string }[];
}

const answer = poll<{ feeds: Feed[] }>(() => page.value === 'health' && '/v1/feeds', 2000);

const isAiling = ({ muted, missing, sources }: Feed) => !muted && (missing || sources.some(({ fault }) => fault));

function FeedRows({ feed, saved, waiting, refused, silent_ms, missing, muted, sources }: Feed) {
  return (
    <tbody>
      <tr>
        <td>
          <strong>
            <bdi>{feed}</bdi>
          </strong>{' '}
          {muted && <span class="quiet">raises no alerts</span>}
        </td>
        <Figure bad={missing}>{missing ? 'missing' : 'running'}</Figure>
        <td>{durationText(silent_ms)}</td>
        <td>{countText(saved)}</td>
        <td />
        <td>{countText(waiting)}</td>
        <td>{countText(refused)}</td>
      </tr>
      {sources.map((each) => (
        <tr key={each.source}>
          <td>
            ↳ <bdi>{each.source}</bdi>
          </td>
          <Figure bad={!missing && each.fault !== undefined}>{missing ? 'unknown' : (each.fault ?? 'well')}</Figure>
          <td>{missing ? '–' : durationText(each.silent_ms)}</td>
          <td>{countText(each.reports)}</td>
          <td>{countText(each.undecodable)}</td>
          <td colSpan={2} />
        </tr>
      ))}
    </tbody>
  );
}

export function FeedTable() {
  const { reply: { feeds = [] } = {}, problem } = answer.value;
  if (feeds.length === 0) return null;
  const ailing = feeds.filter(isAiling);
  return (
    <>
      <h2>
        Feeds
        <span class={ailing.length > 0 ? 'problem' : 'quiet'}>
          {countText(feeds.length)} known, {countText(ailing.length)} needing attention
        </span>
      </h2>
      {problem && <p class="problem">These figures are out of date. {problem}</p>}
      <table aria-label="Feeds">
        <Headings names={['Feed and sources', 'State', 'Silent for', 'Reports', 'Undecodable', 'Waiting', 'Refused']} />
        {[...new Set([...ailing, ...feeds])].map((feed) => (
          <FeedRows key={feed.feed} {...feed} />
        ))}
      </table>
    </>
  );
}
