import { expose, transfer } from 'comlink';
import { Engine } from './engine';

/** Hands a scene's vertices to the page without copying them. */
class WorkerEngine extends Engine {
  override async next(): ReturnType<Engine['next']> {
    const news = await super.next();
    return transfer(news, news.scene ? [news.scene.symbols.buffer, news.scene.vectors.buffer] : []);
  }
}

expose(new WorkerEngine(location.origin));
