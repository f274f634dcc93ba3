import { pb } from "./wire.js";

export function decodeBatch(message: Buffer): pb.ResponseBatch {
  return pb.ResponseBatch.decode(message);
}
