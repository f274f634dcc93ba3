package http

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (e *eventStream) sendPrefixPages(ctx context.Context, key admission.Key) error {
	feed, err := e.server.pipeline.NewPrefixFeed(key, e.prefix)
	if err != nil {
		return err
	}
	defer feed.Close()
	for err == nil {
		var page *pb.WatchPrefixResponse
		if page, err = feed.NextPage(ctx, e.getHeartbeatDelay()); page != nil {
			err = e.sendEvents(e.encodeChanges(page))
		} else if err == nil {
			err = e.sendHeartbeat()
		}
	}
	return err
}

func (e *eventStream) encodeChanges(page *pb.WatchPrefixResponse) []byte {
	event := fmt.Appendf(nil, "id: %s\ndata: ", page.Cursor)
	if e.encoding == encodingProtobuf {
		return appendProtobufData(event, page)
	}
	return appendEventEnd(messagetext.AppendChanges(event, page), len(event))
}
