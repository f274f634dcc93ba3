// Package sdkconformance checks that an SDK follows docs/sdk-rules.md and docs/writers.md. Each scenario in scenarios/
// scripts a fake cluster of three nodes, of which node 0 leads the only partition. scenario_test.go defines the steps.
//
// The SDK runs in a driver process, whose command is $QCOMMIT_SDK_DRIVER. The default is godriver, and the check.sh of
// each other SDK sets its own. A driver's argument is a JSON object with endpoints and an optional token. Each line of
// its input is a call, which it starts without waiting for earlier ones:
//
//	{"id": 1, "operation": "commit", "session": "s", "message": "a", "timeout_ms": 30000}
//
// It prints one line for each result, and exits at the end of its input:
//
//	{"id": 1, "error": "unavailable", "detail": "the error's text"}
//	{"id": 2, "messages": ["a"]}
//	{"id": 3, "error": "outcome_unknown", "is_fenced": true}
//
// The operation acquire_writer creates the session's writer object, with timeout_ms as its timeout, and an optional
// commit_id. The operations append, commit_metadata (which is message), flush_writer and close_session call its
// methods, in the order of their lines.
//
// The operation watch has the options with_metadata, with_truncations and cursor, and ends with the session. For each
// page, its messages get "truncate INDEX" and "metadata VALUE" if they apply, the page's messages, and then "closed" if
// the page is the last. They are returned with an error too, and history_changed is an error. The operation
// watch_prefix takes session as the prefix, and skip_existing. It ends after limit changes, each of which is the
// message "changed ID" or "deleted ID".
package sdkconformance
