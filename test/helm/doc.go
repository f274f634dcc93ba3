// Package helm tests the Helm chart against a real Kubernetes control plane. scripts/test-chart runs it.
package helm
