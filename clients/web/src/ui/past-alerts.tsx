import { rankOf } from '../alerts/list';
import { clockText } from '../geo/units';
import { downloadAlerts } from '../state/exports';
import { pastAlerts } from '../state/past-alerts';
import { goTo, playheadMs, select } from '../state/store';
import { zoneNameOf } from '../state/zone-names';
import { isDistress, kindText, subjectText } from './alert-words';

const MOST_LISTED = 200;

/** The whole coast's alerts that were open in the period. Choosing one goes to when and where it was raised. */
export function PastAlerts({ fromMs, toMs }: { fromMs: number; toMs: number }) {
  const { reply, problem } = pastAlerts.value;
  const alerts = reply?.alerts.toSorted((one, other) => one.raised - other.raised) ?? [];
  const gravest = new Set(alerts.toSorted((one, other) => rankOf(one) - rankOf(other)).slice(0, MOST_LISTED));
  const listed = alerts.filter((alert) => isDistress(alert) || gravest.has(alert));
  const show = (id: string) => {
    const { raised = fromMs, lon, lat, track = '' } = alerts.find(({ alert }) => alert === id) ?? {};
    playheadMs.value = Math.max(fromMs, raised);
    select(track);
    if (lon !== undefined && lat !== undefined) goTo({ lon, lat });
  };
  return (
    <>
      {[problem, reply?.missing_shards?.length, reply?.gaps?.length].some(Boolean) && (
        <p class="problem">Some alerts of this period may be missing.</p>
      )}
      {reply && alerts.length > 0 && (
        <>
          <select
            class="past-alerts"
            aria-label="Alerts of this period"
            value=""
            onChange={(event) => show(event.currentTarget.value)}
          >
            <option value="">Alerts: {alerts.length}</option>
            {listed.length < alerts.length && (
              <option disabled>Only the {listed.length} gravest are listed. The export has all.</option>
            )}
            {listed.map((alert) => (
              <option value={alert.alert}>
                {clockText(alert.raised)} {kindText(alert)}: {subjectText(alert, zoneNameOf(alert))}
                {alert.acknowledged &&
                  `, acknowledged by ${alert.acknowledged.by} at ${clockText(alert.acknowledged.time)}`}
              </option>
            ))}
          </select>
          <button onClick={() => void downloadAlerts({ fromMs, toMs })}>Export alerts</button>
        </>
      )}
    </>
  );
}
