import type { ComponentChildren } from 'preact';

/** A table cell that is marked, by more than colour, when its figure is bad. */
export function Figure({ bad, title, children }: { bad: boolean; title?: string; children: ComponentChildren }) {
  return (
    <td class={bad ? 'problem' : undefined} title={title}>
      {bad && '⚠ '}
      {children}
    </td>
  );
}

export const Headings = ({ names }: { names: string[] }) => (
  <thead>
    <tr>
      {names.map((name) => (
        <th>{name}</th>
      ))}
    </tr>
  </thead>
);
