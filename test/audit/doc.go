// Package audit checks the promises of qcommit from the outside. It uses only the HTTP API, the
// public Go SDK, the command line and cluster.json, and shares no code with the other checkers.
// journal/audit.md lists the statements that its violations name.
//
//	go test ./test/audit
//	go test ./test/audit -timeout 1h -args -rounds 5 -writers 64 -slow
//
// docs/testing.md describes how to audit a cluster on other machines.
package audit
