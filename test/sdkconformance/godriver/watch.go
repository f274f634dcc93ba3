package main

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/client"
)

func watchSession(ctx context.Context, sdk *client.Client, c call) (messages [][]byte, _ error) {
	request := &client.ReadRequest{
		SessionId: c.Session, WithMetadata: c.WithMetadata, WithTruncations: c.WithTruncations,
	}
	for page, err := range sdk.WatchFromCursor(ctx, request, c.Cursor) {
		if err != nil {
			return messages, err
		}
		if page.Truncated {
			messages = append(messages, fmt.Appendf(nil, "truncate %d", page.FirstIndex))
		}
		if page.Metadata != nil {
			messages = append(messages, fmt.Appendf(nil, "metadata %s", page.Metadata))
		}
		if messages = append(messages, page.Messages...); page.Closed && !page.HasMore {
			messages = append(messages, []byte("closed"))
		}
	}
	return messages, nil
}

func watchPrefix(ctx context.Context, sdk *client.Client, c call) (messages [][]byte, _ error) {
	request := &client.WatchPrefixRequest{Prefix: c.Session, SkipExisting: c.SkipExisting}
	for page, err := range sdk.WatchPrefix(ctx, request) {
		for _, change := range page.GetChanges() {
			state := map[bool]string{false: "changed ", true: "deleted "}[change.Deleted]
			messages = append(messages, []byte(state+change.SessionId))
		}
		if err != nil || len(messages) >= c.Limit {
			return messages, err
		}
	}
	return messages, nil
}
