import { useRef } from 'preact/hooks';
import { endings } from '../state/leaving';
import { goToProvider, isFinishing, providerUrl } from '../state/provider';
import { signIn, signInProblem } from '../state/session';
import { Modal } from './modal';

export function SignIn() {
  const field = useRef<HTMLInputElement>(null);
  const submit = (event: Event) => {
    event.preventDefault();
    signIn(field.current?.value.trim() ?? '');
  };
  const url = providerUrl.value;
  if (isFinishing.value) return <Modal title="Signing in…">{null}</Modal>;
  return (
    <Modal title="Sign in to Harbor Watch">
      <form class="sign-in" onSubmit={submit}>
        {endings.value.length > 0 && (
          <p role="status">
            The cluster has not yet confirmed the sign-out. Keep this tab open, and it will go on trying.
          </p>
        )}
        {url && (
          <button type="button" class="primary" onClick={goToProvider}>
            Sign in at {new URL(url).hostname}
          </button>
        )}
        <label>
          Your token
          <input ref={field} type="password" autocomplete="current-password" required />
        </label>
        <p class="problem" role="alert">
          {signInProblem}
        </p>
        <button class={url ? '' : 'primary'}>Sign in</button>
      </form>
    </Modal>
  );
}
