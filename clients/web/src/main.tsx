import { effect } from '@preact/signals';
import { render } from 'preact';
import { PALETTES } from './map/palette';
import { bindAddress } from './state/address';
import { watchAlerts } from './state/alerts';
import { startEngine } from './state/engine';
import { startSignIn } from './state/provider';
import { startSound } from './state/sound';
import { change, paletteName, selectedId } from './state/store';
import { App } from './ui/app';
import { onKey } from './ui/keys';
import { title } from './ui/warning';
import './styles/frame.css';
import './styles/chart.css';
import './styles/panels.css';
import './styles/alerts.css';
import './styles/phone.css';

bindAddress();
startSignIn();
startEngine();
watchAlerts();
startSound();
effect(() => {
  const root = document.documentElement;
  root.dataset.palette = paletteName.value;
  for (const [name, colour] of Object.entries(PALETTES[paletteName.value])) root.style.setProperty(`--${name}`, colour);
});
title.subscribe((text) => (document.title = text));
// A phone has room for the list or the selection, and starts with neither.
selectedId.subscribe(() => matchMedia('(width < 700px)').matches && change({ list: false }));
addEventListener('keydown', onKey);
render(<App />, document.body);
