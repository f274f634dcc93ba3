// XXH64 with seed 0, for runtimes that compile no WebAssembly. It takes microseconds, and so serves only cursors.

const prime1 = 0x9e3779b185ebca87n;
const prime2 = 0xc2b2ae3d27d4eb4fn;
const prime3 = 0x165667b19e3779f9n;
const prime4 = 0x85ebca77c2b2ae63n;
const prime5 = 0x27d4eb2f165667c5n;

const truncateBits = (value: bigint) => BigInt.asUintN(64, value);
const rotateLeft = (value: bigint, count: bigint) =>
  truncateBits((value << count) | (truncateBits(value) >> (64n - count)));
const mixLane = (state: bigint, lane: bigint) => truncateBits(rotateLeft(state + lane * prime2, 31n) * prime1);

export function computeXxh64(text: string): bigint {
  const { buffer, byteOffset, length } = new TextEncoder().encode(text);
  const view = new DataView(buffer, byteOffset, length);
  let offset = 0;
  let hash = prime5;
  if (length >= 32) {
    let states = [prime1 + prime2, prime2, 0n, -prime1];
    for (; offset + 32 <= length; offset += 32) {
      states = states.map((state, index) => mixLane(state, view.getBigUint64(offset + 8 * index, true)));
    }
    hash = [1n, 7n, 12n, 18n].reduce((sum, count, index) => sum + rotateLeft(states[index] as bigint, count), 0n);
    for (const state of states) hash = (hash ^ mixLane(0n, state)) * prime1 + prime4;
  }
  hash += BigInt(length);
  for (; offset + 8 <= length; offset += 8) {
    hash = rotateLeft(hash ^ mixLane(0n, view.getBigUint64(offset, true)), 27n) * prime1 + prime4;
  }
  for (; offset + 4 <= length; offset += 4) {
    hash = rotateLeft(hash ^ (BigInt(view.getUint32(offset, true)) * prime1), 23n) * prime2 + prime3;
  }
  for (; offset < length; offset++) hash = rotateLeft(hash ^ (BigInt(view.getUint8(offset)) * prime5), 11n) * prime1;
  hash = truncateBits(hash);
  hash = truncateBits((hash ^ (hash >> 33n)) * prime2);
  hash = truncateBits((hash ^ (hash >> 29n)) * prime3);
  return hash ^ (hash >> 32n);
}
