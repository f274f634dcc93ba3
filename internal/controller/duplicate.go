package controller

import (
	"context"
	"errors"
	"fmt"
)

// ErrDuplicateNode is wrapped by the error of a node whose identity another process has.
var ErrDuplicateNode = errors.New("--data-dir is a copy of the data directory of a running node")

// CheckPreviousAddress refuses a start at a new address while this node's ID answers at the previous one.
// It precedes Run and the event loop: one frame or witness record of the copy would make the original's
// disk look rolled back.
func (a *Agent) CheckPreviousAddress(ctx context.Context) error {
	address := a.getMap().GetNode(a.nodeID).GetAddress()
	if address == "" || address == a.options.Address || a.options.RefusesConnection(ctx, address) {
		return nil
	}
	if _, err := a.endpoint.call(ctx, address, newProbe(a.nodeID, ""), surveyTimeout); err == nil {
		return fmt.Errorf("%w: node %016x answers at %s; start a new node with an empty directory, and copy a "+
			"cluster with init --restore on a copy of its bucket", ErrDuplicateNode, a.nodeID, address)
	}
	return nil
}
