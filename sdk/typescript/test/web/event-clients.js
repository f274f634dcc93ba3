// Opens one event stream with each common client library, in a browser.
import { fetchEventSource } from "@microsoft/fetch-event-source";
import { EventSourcePolyfill } from "event-source-polyfill";
import { EventSource as FetchEventSource } from "eventsource";

/** Returns the messages that each library has received so far. A malformed event throws in the page. */
export function openEventStreams(url) {
  const received = {};
  const createHandler = (name) => {
    received[name] = [];
    return ({ data }) => received[name].push(...JSON.parse(data).messages);
  };
  new EventSource(url).onmessage = createHandler("native");
  new FetchEventSource(url).onmessage = createHandler("eventsource");
  new EventSourcePolyfill(url, { headers: { Authorization: "Bearer token" } }).onmessage = createHandler("polyfill");
  // This library reconnects only after an error, and nginx ends a response normally when it has lost the node.
  const onclose = () => {
    throw new Error("the stream has ended");
  };
  void fetchEventSource(url, { onmessage: createHandler("fetch-event-source"), onclose, openWhenHidden: true });
  return received;
}
