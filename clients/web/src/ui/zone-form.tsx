import { useSignal } from '@preact/signals';
import { PRIORITIES } from '../alerts/list';
import { dateText, KNOT_MPS } from '../geo/units';
import { asSent, asTyped, identitiesIn } from '../state/typed-identities';
import { deleteZone, newZoneId, saveZone, type Draft, type Rule, type Zone } from '../state/zones';
import { useEdits } from './editing';
import { IdentitiesField } from './identities-field';
import { MaskFields } from './mask-fields';
import { Modal } from './modal';

/** Each with its label, and its unit in the interface's. */
const LIMITS = {
  after_s: ['For at least, s', 1],
  under_mps: ['Slower than, kn', KNOT_MPS],
  over_mps: ['Faster than, kn', KNOT_MPS],
  swing_m: ['Swing, m', 1],
  within_m: ['Within, m', 1],
  cpa_m: ['Passing within, m', 1],
  tcpa_s: ['In the next, s', 1],
} as const;

export const RULES: Record<string, [words: string, ...limits: (keyof typeof LIMITS)[]]> = {
  enter: ['enters', 'after_s'],
  exit: ['leaves'],
  cross: ['crosses the line'],
  dwell: ['stays inside', 'after_s', 'under_mps', 'over_mps'],
  drag: ['drags its anchor', 'swing_m'],
  collision: ['may collide', 'cpa_m', 'tcpa_s'],
  dark: ['goes dark', 'after_s'],
  spoof: ['gives a false position'],
  meet: ['meets another at sea', 'after_s', 'within_m', 'under_mps'],
  loiter: ['loiters', 'after_s', 'within_m'],
};

/** Throws a node's refusal again, with what the form calls each key that it names. */
export function inFormsWords(error: unknown): never {
  const labels: Record<string, readonly [string, number] | undefined> = { ...LIMITS, radius_m: ['Radius, m', 1] };
  const explained = (key: string) => (labels[key] ? `“${labels[key][0].replace(/,.*/, '')}” (${key})` : key);
  if (error instanceof Error) error.message = error.message.replace(/\b[a-z]+_(m|s|mps)\b/g, explained);
  throw error;
}

/** Exceptions that have been edited are text until they are saved. */
function withExceptionsRead(rule: Rule): Rule {
  if (typeof rule.except !== 'string') return rule;
  const except = identitiesIn(rule.except).map(asSent);
  return { ...rule, except: except.length > 0 ? except : undefined };
}

/** What limits a zone, though the form has no field for it. */
function boundsOf({ min_alt_m, max_alt_m, schedule }: Zone['properties']): string {
  const times = Object.entries(schedule ?? {}).map(
    ([key, value]) => `${key.replace('_', ' ')} ${typeof value === 'number' ? dateText(value) : String(value)}`,
  );
  return [
    typeof min_alt_m === 'number' && `above ${min_alt_m} m`,
    typeof max_alt_m === 'number' && `below ${max_alt_m} m`,
    times.length > 0 && `on a schedule (${times.join(', ')})`,
  ]
    .filter(Boolean)
    .join(', ');
}

/** On a closed list, each of these keys would choose an option, and so add a rule. */
function openInsteadOfStepping(event: KeyboardEvent & { currentTarget: HTMLSelectElement }): void {
  if (!/^(Arrow.*|Page.*|Home|End|\S)$/.test(event.key) || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  event.currentTarget.showPicker();
}

function RuleFields({ rule, onChange }: { rule: Rule; onChange: (changed?: Rule) => void }) {
  const [words = rule.on, ...limits] = RULES[rule.on] ?? [];
  const listOf = (key: string) => (rule[key] as string[] | undefined)?.join(' ') ?? '';
  const setList = (key: string, text: string) => onChange({ ...rule, [key]: text.match(/[^\s,]+/g) ?? undefined });
  return (
    <fieldset>
      <legend>When a track {words}</legend>
      {limits.map((key) => (
        <label>
          {LIMITS[key][0]}
          <input
            type="number"
            min={0}
            step="any"
            value={rule[key] === undefined ? '' : Number((Number(rule[key]) / LIMITS[key][1]).toFixed(2))}
            onChange={({ currentTarget: { value } }) =>
              onChange({ ...rule, [key]: value === '' ? undefined : Number(value) * LIMITS[key][1] })
            }
          />
        </label>
      ))}
      <label>
        Kind
        <select value={listOf('kinds')} onChange={(event) => setList('kinds', event.currentTarget.value)}>
          {[...new Set(['', 'vessel', 'aircraft', 'drone', listOf('kinds')])].map((kind) => (
            <option value={kind}>{kind || 'any'}</option>
          ))}
        </select>
      </label>
      <label>
        Priority
        <select
          value={(rule.priority as string | undefined) ?? ''}
          onChange={(event) => onChange({ ...rule, priority: event.currentTarget.value || undefined })}
        >
          {['', ...PRIORITIES].map((priority) => (
            <option value={priority}>{priority || 'usual'}</option>
          ))}
        </select>
      </label>
      <label>
        Except
        <IdentitiesField
          placeholder="mmsi:240000123"
          value={typeof rule.except === 'string' ? rule.except : asTyped((rule.except ?? []) as string[])}
          onInput={(event) => onChange({ ...rule, except: event.currentTarget.value })}
        />
      </label>
      <button type="button" onClick={() => onChange()}>
        Remove the rule
      </button>
    </fieldset>
  );
}

/** What the form has no field for, such as a schedule, stays as it is. */
export function ZoneForm({ zone, onClose, onRedraw }: { zone: Draft; onClose: () => void; onRedraw: () => void }) {
  const { edit, outcome } = useEdits();
  const properties = useSignal(zone.properties);
  const { name = '', rules = [], no_new_tracks: mask } = properties.value;
  const change = (changes: Zone['properties']) => (properties.value = { ...properties.peek(), ...changes });
  const id = useSignal(zone.id);
  const bounds = boundsOf(zone.properties);
  const save = async () => {
    const read = { ...properties.value, rules: properties.value.rules?.map(withExceptionsRead) };
    return await saveZone({ ...zone, id: id.value, properties: read });
  };
  const submit = (event: Event) => {
    event.preventDefault();
    id.value ||= newZoneId(name);
    edit(save().catch(inFormsWords), onClose);
  };
  return (
    <Modal title="Zone" onClose={onClose}>
      <form class="question" onSubmit={submit}>
        <label>
          Name
          <input required value={name} onInput={(event) => change({ name: event.currentTarget.value })} />
        </label>
        {!zone.geometry.type.endsWith('Polygon') && (
          <label>
            Radius, m
            <input
              type="number"
              min={0}
              step="any"
              required={zone.geometry.type === 'Point'}
              // Writing the number back would drop a point that has just been typed.
              defaultValue={zone.properties.radius_m}
              onInput={(event) => change({ radius_m: event.currentTarget.valueAsNumber || undefined })}
            />
          </label>
        )}
        <MaskFields mask={mask} onChange={(changed) => change({ no_new_tracks: changed })} />
        {bounds && <p>It applies only {bounds}. Saving keeps that.</p>}
        {rules.map((rule) => (
          <RuleFields
            rule={rule}
            onChange={(changed) => change({ rules: rules.flatMap((each) => (each === rule ? (changed ?? []) : each)) })}
          />
        ))}
        <select
          aria-label="Add a rule"
          value=""
          onKeyDown={openInsteadOfStepping}
          onChange={(event) => change({ rules: [...rules, { on: event.currentTarget.value }] })}
        >
          <option value="">Raise an alert when a track…</option>
          {Object.entries(RULES).map(([on, [words]]) => (
            <option value={on}>{words}</option>
          ))}
        </select>
        {outcome}
        <p>
          <button type="button" onClick={onClose}>
            Cancel
          </button>{' '}
          <button class="primary">Save</button>{' '}
          {!zone.id && (
            <button type="button" onClick={onRedraw}>
              Back to the drawing
            </button>
          )}
          {zone.id && (
            <button
              type="button"
              class="danger"
              onClick={() => confirm(`Delete ${name}?`) && edit(deleteZone(zone), onClose)}
            >
              Delete
            </button>
          )}
        </p>
      </form>
    </Modal>
  );
}
