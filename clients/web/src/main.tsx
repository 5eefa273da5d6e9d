import { effect } from '@preact/signals';
import { render } from 'preact';
import { PALETTES } from './map/palette';
import { bindAddress } from './state/address';
import { watchEmergencies } from './state/alarms';
import { startEngine } from './state/engine';
import { paletteName } from './state/store';
import { App } from './ui/app';
import { onKey } from './ui/keys';
import './styles/frame.css';
import './styles/chart.css';
import './styles/panels.css';

bindAddress();
startEngine();
watchEmergencies();
effect(() => {
  const root = document.documentElement;
  root.dataset.palette = paletteName.value;
  for (const [name, colour] of Object.entries(PALETTES[paletteName.value])) root.style.setProperty(`--${name}`, colour);
});
addEventListener('keydown', onKey);
render(<App />, document.body);
