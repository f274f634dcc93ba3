package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The check of tokens has two rules:
//
//  1. A request that starts after the revocation of its token has returned is never served, also after a restore.
//  2. A request that starts after the issue of its token has returned, and ends before its revocation starts, never
//     gets UNAUTHENTICATED. A recovery or a restore may lose a token that had not reached the bucket.

const tokenPrefix = "tenant/"

// issuedToken is a token whose issue has returned.
type issuedToken struct {
	name, token string
	// restoreCount is simulatedCluster.spareCount before the issue.
	restoreCount                   int
	isRevocationStarted, isRevoked bool
}

func selectTokens(s *settings, seed uint64) {
	s.usesTokens = generator{rand.New(rand.NewPCG(seed, 41))}.drawChance(0.4)
}

func (sim *simulatedCluster) newSecurity() *security.Config {
	if !sim.settings.usesTokens {
		return nil
	}
	return security.NewWithoutFiles(sim.generateSecret)
}

func (sim *simulatedCluster) generateSecret() string {
	return fmt.Sprintf("%016x%016x", sim.random.Uint64(), sim.random.Uint64())
}

func (sim *simulatedCluster) parseCredential(token string) security.Credential {
	switch {
	case !sim.settings.usesTokens:
		return security.Credential{}
	case token == "":
		return security.NodeCredential
	}
	return security.ParseToken(token)
}

func (sim *simulatedCluster) startTokenWorkload() {
	for _, step := range []func(*client){(*client).changeRandomToken, (*client).changeRandomToken,
		(*client).probeRandomToken} {
		c := sim.newClient()
		sim.startWorkloadTask(func() {
			for ; sim.isWorkloadRunning; sim.sleep(sim.random.drawDuration(50*time.Millisecond, 2*time.Second)) {
				step(c)
			}
		})
	}
}

// changeRandomToken probes every node at once after the change, which is when one is most likely to have missed it.
func (c *client) changeRandomToken() {
	var changed *issuedToken
	valid := slices.DeleteFunc(slices.Clone(c.tokens), func(t *issuedToken) bool { return t.isRevoked })
	if c.random.IntN(4) < len(valid) {
		changed = drawElement(c.random, valid...)
		if c.revokeToken(changed) != nil {
			return
		}
	} else if changed, _ = c.issueToken(); changed == nil {
		return
	}
	probes := sched.NewGroup(c.main, 0)
	for _, m := range c.getMembers() {
		probes.Go(func() error { return c.probeToken(changed, m) })
	}
	_ = probes.Wait() // The rules apply to every outcome.
}

func (c *client) probeRandomToken() {
	if len(c.tokens) > 0 {
		entry := drawElement(c.random, nil, drawElement(c.random, c.getMembers()...))
		_ = c.probeToken(drawElement(c.random, c.tokens...), entry) // The rules apply to every outcome.
	}
}

func (c *client) issueToken() (*issuedToken, error) {
	issued := &issuedToken{name: c.generateCommitID(), restoreCount: c.spareCount}
	if c.isRestoring() {
		issued.restoreCount = -1
	}
	response, err := executeQuery(c, &pb.IssueTokenRequest{
		Name: issued.name, Role: "read-write", Prefix: tokenPrefix, RetrySecret: c.generateSecret(),
	}, c.timeout, (*router.Router).IssueToken, nil)
	if isErrorCode(err, pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT) {
		c.fail("the retries of the issue of token %q conflict with each other: %v", issued.name, err)
	}
	if err != nil {
		return nil, err
	}
	c.countEvent("token issued")
	issued.token, c.tokens = response.Token, append(c.tokens, issued)
	return issued, nil
}

// isRestoring reports whether the clients' cluster may have been replaced.
func (sim *simulatedCluster) isRestoring() bool {
	return slices.ContainsFunc(sim.getMembers(), func(m *machine) bool { return m.mayBeFenced })
}

func (c *client) revokeToken(revoked *issuedToken) error {
	revoked.isRevocationStarted = true
	_, err := executeQuery(c, &pb.RevokeTokenRequest{Name: revoked.name}, c.timeout, (*router.Router).RevokeToken, nil)
	if err == nil {
		c.countEvent("token revoked")
		revoked.isRevoked = true
	}
	return err
}

// probeToken sends a request for a missing session to entry as a call, or through the router if entry is nil. It
// returns nil if the request was served, or refused because of its token.
func (c *client) probeToken(probed *issuedToken, entry *machine) error {
	sessionID, wasRevoked := fmt.Sprint(tokenPrefix, c.random.IntN(100)), probed.isRevoked
	err := c.executeWithToken(probed.token, entry, drawElement[backend.Message](c.random,
		&pb.DeleteRequest{SessionId: sessionID}, &pb.StatRequest{SessionId: sessionID},
		&pb.ReadRequest{SessionId: sessionID}, &pb.ListRequest{Prefix: tokenPrefix}))
	switch {
	case err == nil || isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND):
		if wasRevoked {
			c.fail("a request with token %q was served after its revocation had returned", probed.name)
		}
	case isErrorCode(err, pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED):
		if !probed.isRevocationStarted && !c.isRecovering && probed.restoreCount == c.spareCount {
			c.fail("token %q was refused after its issue had returned: %v", probed.name, err)
		}
	default:
		return err
	}
	return nil
}

func (c *client) executeWithToken(token string, entry *machine, operation backend.Message) (err error) {
	if entry != nil {
		_, err = callMachine(c.simulatedCluster, entry, c.timeout, func(ctx context.Context) (backend.Message, error) {
			return c.listeners[entry.address].executeCallWithToken(ctx, token, operation, c.timeout)
		})
		return err
	}
	ctx, cancel := sched.WithTimeout(context.Background(), c.main, c.timeout)
	defer cancel()
	switch view := c.getRouter().WithToken(token); operation := operation.(type) {
	case *pb.DeleteRequest:
		_, err = view.Delete(ctx, operation)
	case *pb.StatRequest:
		_, err = view.Stat(ctx, operation)
	case *pb.ReadRequest:
		_, err = view.Read(ctx, operation)
	case *pb.ListRequest:
		_, err = view.List(ctx, operation)
	}
	return err
}

// checkAllTokens requires a definite answer for each token, and that tokens can still be changed.
func (c *client) checkAllTokens() {
	if len(c.tokens) == 0 {
		return
	}
	c.waitUntil("the issue of a token", func() error {
		_, err := c.issueToken()
		return err
	})
	c.waitUntil("the revocation of a token", func() error { return c.revokeToken(c.tokens[len(c.tokens)-1]) })
	for _, checked := range c.tokens {
		c.waitUntil("an answer for token "+checked.name, func() error {
			return c.probeToken(checked, drawElement(c.random, c.getMembers()...))
		})
	}
}
