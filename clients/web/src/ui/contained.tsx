import type { ComponentChildren } from 'preact';
import { useErrorBoundary } from 'preact/hooks';

/** An error stops only the panel that it is in, so the distress bar and the other panels go on. */
export function Contained({ name, advice, children }: { name: string; advice?: string; children: ComponentChildren }) {
  const [failure, retry] = useErrorBoundary((error) => reportError(error)) as [Error | undefined, () => void];
  if (!failure) return <>{children}</>;
  return (
    <p class="stopped" role="alert">
      {name} has stopped. ({failure.message}) {advice ?? <button onClick={retry}>Try again</button>}
    </p>
  );
}
