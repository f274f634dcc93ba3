/** In a response, the origin ID and the cluster ID of the node. A node refuses a request with other ones. */
export const clusterHeader = "Qcommit-Cluster";

/** The cluster of a client over `fetch`, by "The cluster of a client" in docs/sdk-rules.md. */
export class ClusterBinding {
  /** The value of `clusterHeader`. It is undefined until a node has named its cluster in a success. */
  cluster: string | undefined;

  /** Reports whether `other` is a restore of the bound cluster, or its source. */
  isRestore(other: string | undefined): other is string {
    return other !== undefined && other !== this.cluster && other.split("-")[0] === this.cluster?.split("-")[0];
  }
}
