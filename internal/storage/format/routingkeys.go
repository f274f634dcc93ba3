package format

import "slices"

// A cluster of an earlier release turns routing keys on in steps, which its controller numbers. At an odd step each
// partition reserves the IDs with a routing key: it proves that it has none, and refuses them. The controller then
// either enables routing keys or continues with the next even step. See journal/routing-keys.md.

// IsReservingStep reports whether a partition at step refuses the IDs with a routing key.
func IsReservingStep(step uint32) bool { return step%2 == 1 }

// UnifyRoutingKeys gives the manifests of a new cluster one scheme: routing keys if wasEnabled or if any has them.
//
// Reservations prove nothing, because the attempt can have failed afterwards. A partition accepts an ID under its keyed
// hash only after it has published a manifest with routing keys, and the trailer of each later flush has them too.
func UnifyRoutingKeys(manifests []*Manifest, wasEnabled bool) {
	hasRoutingKeys := wasEnabled || slices.ContainsFunc(manifests, (*Manifest).GetHasRoutingKeys)
	var lastVersion uint64
	for _, manifest := range manifests {
		lastVersion = max(lastVersion, manifest.LastVersion)
	}
	for _, manifest := range manifests {
		if hasRoutingKeys && !manifest.HasRoutingKeys {
			manifest.RoutingKeyVersion = lastVersion
		}
		manifest.HasRoutingKeys, manifest.RoutingKeyStep = hasRoutingKeys, 0
	}
}
