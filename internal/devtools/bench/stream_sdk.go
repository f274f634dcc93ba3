package bench

import (
	"context"

	"github.com/qcommit/qcommit/client"
)

// sdkService writes and watches turns with the Go SDK.
type sdkService struct{ clients *clientPool }

func (s sdkService) WatchTurn(ctx context.Context, clientIndex int, sessionID string, deliver DeltaVisitor) error {
	for page, err := range s.clients.getClient(clientIndex).Watch(ctx, &client.ReadRequest{SessionId: sessionID}) {
		if err != nil {
			return err
		}
		deliver(page.FirstIndex, page.Messages)
	}
	return nil
}
