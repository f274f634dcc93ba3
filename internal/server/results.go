package server

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (p *requestPoller) newSink(owner any) backend.Sink {
	return backend.Sink{Queue: p.results, Owner: owner}
}

func (p *requestPoller) deliverResults(ctx context.Context) {
	for ctx.Err() == nil {
		var responses []*pb.Response
		results := p.results.Take(ctx, sched.NoTimeout)
		for index, result := range results {
			switch owner := result.Owner.(type) {
			case *writeSink:
				responses = append(responses, result.Response)
				if index+1 == len(results) || results[index+1].Owner != owner {
					owner.Deliver(&pb.ResponseBatch{Responses: responses})
					responses = nil
				}
			case *streamQuery:
				owner.continueRead(result)
			case chan struct{}:
				close(owner)
			}
		}
	}
}

type readFunction = func(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error)
