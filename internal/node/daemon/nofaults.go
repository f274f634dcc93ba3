//go:build !faults

package daemon

import (
	"net/http"

	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
)

// FaultOptions has fields only with the build tag faults.
type FaultOptions struct{}

func (FaultOptions) installFaults(*node.Config, *transport.TCP) (http.Handler, error) {
	return nil, nil
}
