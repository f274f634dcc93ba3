package timeouts

import "time"

// PeerRefusalExpiry is how long status and readiness name a peer after its last refused message.
const PeerRefusalExpiry = 5 * time.Second
