package format

// StartGeneration returns the manifest with which a recovery continues a partition at logIndex. Readers prefer it
// to every manifest of the lost replicas, whatever their depth and log index, and all of their unreferenced objects
// are orphans, whatever their term. generation must be unused, and random uniformly distributed.
func StartGeneration(manifest *Manifest, generation, random, logIndex uint64) *Manifest {
	result := copyManifest(manifest, logIndex)
	result.Generation, result.Fence = max(generation, manifest.Generation+1), nil
	StartHistory(result, DrawHistoryVersion(GetVersionCounter(manifest), random))
	SuspendExpiry(result) // The lost replicas may have had a newer commit of any session.
	for index, batch := range result.DeleteList {
		if batch.Replacements != nil && batch.Replacements.Writer == nil {
			result.DeleteList[index] = batch.CloneVT()
			SetReplacementWriter(result.DeleteList[index].Replacements, manifest)
		}
	}
	return result
}
