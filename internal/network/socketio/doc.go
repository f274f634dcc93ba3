// Package socketio makes the small reads and writes of a client's connection cheaper. An ordinary system call tells the
// Go runtime that it may block, which wakes the runtime's monitor thread for about a millisecond. A call on a
// nonblocking socket needs none of that. See journal/cpu-per-commit.md.
package socketio
