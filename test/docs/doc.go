// Package docs tests that the documentation's links resolve and that its package map is complete.
package docs
