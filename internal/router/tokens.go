package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxTokenSize is that of a token that fits in a Hello.
const maxTokenSize = 16_000

var errTokensUnsupported = backend.NewInvalidArgumentError(
	"WithToken needs a cluster of release 0.5 or later, whose upgrade is finalized")

// dispatcherView is a dispatcher as one Router uses it. Only a view can submit a call, so none omits its token.
type dispatcherView struct {
	*dispatcher
	// token is empty, and capacity is the dispatcher's, unless the Router is a result of WithToken.
	token    string
	capacity *capacity
}

// WithToken implements client.Client.WithToken.
func (r *Router) WithToken(token string) *Router {
	// An empty token would give the caller the rights of the connections. No node accepts the replacement.
	if token = strings.TrimSpace(token); token == "" || len(token) > maxTokenSize {
		token = "invalid"
	}
	d := r.dispatcher.dispatcher
	return &Router{dispatcherView{d, token, newCapacity(d.runtime, d.capacity.maxCount, d.capacity.maxBytes)}}
}

// holdTokenCallLocked is for a cluster whose map does not accept request tokens. A node of 0.4.0 would execute call
// with the rights of the connection. An older map than call may precede the end of the upgrade, so call waits for one.
func (d *dispatcher) holdTokenCallLocked(call *call, now time.Duration) {
	if d.refresher.mapRequestTime >= call.startTime {
		if call.isOutcomeUnknown {
			d.failLocked(call, call.newFailedRetryError(errTokensUnsupported))
		} else {
			d.failLocked(call, NewRequestError(errTokensUnsupported))
		}
		return
	}
	d.refresher.refreshRoutesLocked(now, timeouts.MinMapRefreshInterval)
	call.queue.retryTime = now + timeouts.SweepInterval
	d.sendLocked(call.queue)
}

// queueKey identifies the writes that take effect in call order. Those of different tokens are not ordered, so that one
// token's writes, which may wait for credit, delay no other's.
type queueKey struct{ sessionID, token string }

func (call *call) getQueueKey() queueKey { return queueKey{call.sessionID, call.request.Token} }

// getCredits returns the window for the next attempt of call. Tokens with one write each could not be bounded by
// windows of their own, so they share one. A token gets its own for a call beside that write, until a sweep finds it
// unused. So no token occupies more than one write of the shared window.
func (p *partition) getCredits(call *call) *creditWindow {
	token := call.request.Token
	if token == "" {
		return &p.credits
	}
	window := p.tokenCredits[token]
	if window == nil {
		if _, hasWrite := p.sharedCredits.writingTokens[token]; !hasWrite {
			if p.sharedCredits.writingTokens == nil {
				p.sharedCredits.writingTokens = map[string]struct{}{}
			}
			return &p.sharedCredits
		}
		if p.tokenCredits == nil {
			p.tokenCredits = map[string]*creditWindow{}
		}
		window = &creditWindow{token: token}
		p.tokenCredits[token], p.orderedCredits = window, append(p.orderedCredits, window)
	}
	return window
}

func (d *dispatcher) sweepPartitionCreditsLocked(p *partition) {
	d.sweepCreditsLocked(&p.credits)
	d.sweepCreditsLocked(&p.sharedCredits)
	keptCount := 0
	for index := 0; index < len(p.orderedCredits); index++ { // A sweep can add windows.
		window := p.orderedCredits[index]
		if d.sweepCreditsLocked(window); window.writeCount == 0 && len(window.waitingQueues) == 0 {
			delete(p.tokenCredits, window.token)
		} else {
			p.orderedCredits[keptCount] = window
			keptCount++
		}
	}
	clear(p.orderedCredits[keptCount:])
	p.orderedCredits = p.orderedCredits[:keptCount]
}

// IssueToken implements client.Client.IssueToken. All attempts have one retry_secret, so they return the same token.
func (r *Router) IssueToken(ctx context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	if size := request.SizeVT(); size > maxTokenSize {
		return nil, NewRequestError(backend.NewTooLargeError("the request", size, maxTokenSize, "bytes"))
	}
	issue := request.CloneVT()
	issue.RetrySecret = cmp.Or(issue.RetrySecret, rand.Text())
	response, err := r.executeForPrefix(ctx, issue.Name, &call{request: pb.Request{IssueToken: issue}})
	if errors.Is(err, CodeError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)) {
		return nil, &requestError{cause: ctx.Err(), details: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"token %q may exist; revoke it and issue it again: %v", issue.Name, err)}
	}
	return response.GetIssueToken(), err
}

// RevokeToken implements client.Client.RevokeToken. It names the token by its ID, so that no delayed attempt can revoke
// a later token with the same name.
func (r *Router) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	if size := request.SizeVT(); size > maxTokenSize {
		return nil, NewRequestError(backend.NewTooLargeError("the request", size, maxTokenSize, "bytes"))
	}
	sendRequest := func(revocation *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
		response, err := r.executeForPrefix(ctx, request.Name, &call{request: pb.Request{RevokeToken: revocation}})
		return response.GetRevokeToken(), err
	}
	found, err := sendRequest(&pb.RevokeTokenRequest{Name: request.Name, DryRun: true})
	if err != nil || request.DryRun {
		return found, err
	}
	tokenID := cmp.Or(request.TokenId, found.GetTokenId())
	if _, err := sendRequest(&pb.RevokeTokenRequest{Name: request.Name, TokenId: tokenID}); err != nil {
		return nil, &requestError{cause: ctx.Err(), details: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the revocation of token %q is not confirmed; repeat it: %v", request.Name, err)}
	}
	return &pb.RevokeTokenResponse{Revoked: found.GetRevoked() && found.GetTokenId() == tokenID}, nil
}

// ListTokens implements client.Client.ListTokens.
func (r *Router) ListTokens(ctx context.Context) (tokens []*pb.TokenSummary, _ error) {
	for cursor := ""; ; {
		request := &pb.ListTokensRequest{Cursor: cursor}
		response, err := r.executeForPrefix(ctx, "", &call{request: pb.Request{ListTokens: request}})
		if err != nil {
			return nil, err
		}
		if tokens, cursor = append(tokens, response.GetListTokens().GetTokens()...),
			response.GetListTokens().GetCursor(); cursor == "" {
			return tokens, nil
		}
	}
}
