//go:build !linux

package poller

// unreadSizeRequest is FIONREAD of macOS and the BSDs, which package unix does not define.
const unreadSizeRequest = 0x4004667f
