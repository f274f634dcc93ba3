// Package layers tests the import order that docs/architecture.md describes.
package layers
