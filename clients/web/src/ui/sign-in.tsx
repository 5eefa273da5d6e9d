import { useRef } from 'preact/hooks';
import { signIn, signInProblem } from '../state/session';
import { Modal } from './modal';

export function SignIn() {
  const field = useRef<HTMLInputElement>(null);
  const submit = (event: Event) => {
    event.preventDefault();
    signIn(field.current?.value.trim() ?? '');
  };
  return (
    <Modal title="Sign in to Harbor Watch">
      <form class="sign-in" onSubmit={submit}>
        <label>
          Your token
          <input ref={field} type="password" autocomplete="current-password" required />
        </label>
        <p class="problem" role="alert">
          {signInProblem}
        </p>
        <button class="primary">Sign in</button>
      </form>
    </Modal>
  );
}
