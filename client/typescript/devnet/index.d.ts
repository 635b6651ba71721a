/** A network of real validators on this machine, for tests under Node. */
export interface Devnet {
  /** Its HALYARD_HOME, which stop removes. */
  home: string;
  /** The text of its genesis.json. */
  genesis: string;
  /** By validator. */
  endpoints: string[];
  /** Of the process that is the validators' parent. */
  pid: number;
  /** Holds a market's simulated index at a price in dollars, or with none lets it go. Blocks follow within seconds. */
  pinIndex(market: string, price?: string): Promise<void>;
  /** Has the operators enact what those flags of `halyard decree draft` order. Its charter is then pending. */
  decree(changes: string): Promise<void>;
  stop(): Promise<void>;
}

/** Runs `binary devnet ...flags` on free ports, and waits until it trades. It does not outlive this process. */
export function startDevnet(binary: string, flags?: string[]): Promise<Devnet>;
