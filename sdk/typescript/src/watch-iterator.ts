import { Interruption } from "./interruption.js";
import { copyOptions, type Schema, validateOptions } from "./options.js";
import type { RequestOptions } from "./types.js";

/**
 * Returns the pages of `startWatch` as a generator whose `return` and `throw` also end a pending `next`. Those of a plain
 * one would wait for the next page. `startWatch` gets validated options, with a signal that serves both purposes.
 */
export function createWatchIterator<Options extends RequestOptions, Page>(
  callerOptions: Options,
  schema: Schema<Options>,
  startWatch: (options: Options) => AsyncGenerator<Page, void>,
): AsyncGenerator<Page, void> {
  const options = copyOptions(callerOptions, schema);
  const controller = new AbortController();
  const endReason = Symbol("the consumer has ended the watch");
  async function* iteratePages(): AsyncGenerator<Page, void> {
    validateOptions(options, schema);
    const interruption = new Interruption(Infinity, options.signal);
    interruption.startStep(Infinity, () => controller.abort(options.signal?.reason));
    try {
      yield* startWatch({ ...options, signal: controller.signal });
    } catch (error) {
      if ((error as Error | undefined)?.cause !== endReason) throw error;
    } finally {
      interruption.dispose();
    }
  }
  const pages = iteratePages();
  const [returnValue, throwError] = [pages.return.bind(pages), pages.throw.bind(pages)];
  pages.return = (value) => {
    controller.abort(endReason);
    return returnValue(value);
  };
  pages.throw = (error) => {
    controller.abort(endReason);
    return throwError(error);
  };
  return pages;
}
