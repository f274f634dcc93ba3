package poller

import "golang.org/x/sys/unix"

// unreadSizeRequest is FIONREAD.
const unreadSizeRequest = unix.SIOCINQ
