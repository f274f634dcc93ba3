// Provides the global Buffer in the build for browsers and edge runtimes.
import { Buffer as PortableBuffer } from "buffer/index.js";

export const Buffer = (globalThis as { Buffer?: unknown }).Buffer ?? PortableBuffer;
