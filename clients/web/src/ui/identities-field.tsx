import type { ComponentProps } from 'preact';

/** Like a field of one line, but it keeps the line ends of a pasted column. */
export const IdentitiesField = (props: ComponentProps<'textarea'>) => (
  <textarea
    {...props}
    class="identities"
    rows={1}
    onKeyDown={(event) => {
      if (event.key !== 'Enter' || event.shiftKey) return;
      event.preventDefault();
      event.currentTarget.form?.requestSubmit();
    }}
  />
);
