package partition

import (
	"slices"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/tenancy/quota"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// CheckPolicies implements session.CommittedState. Every write passes here before its proposal, also an expiry, so
// this is the only check on which a hold depends. It keeps the session's policies for AdmitWrite.
func (c *committedState) CheckPolicies(write session.Request, r *session.Record) *pb.Error {
	c.policies = policy.AppendMatches(c.policies[:0], c.state.Node.Tenants.GetTable(), write.SessionID)
	for index := range c.policies {
		switch p := &c.policies[index]; {
		case p.IsHeld && r.Flags&session.HasRemoval != 0:
			return p.NewHoldError()
		case p.IsReadOnly && !write.IsDelete:
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
				"the policy of prefix %q is read-only, which refuses commits", p.Prefix)
		}
	}
	hasExpired := func(p policy.Policy) bool { return p.Retention != 0 && p.Retention <= write.PolicyRetention }
	if write.PolicyRetention != 0 && !slices.ContainsFunc(c.policies, hasExpired) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"no policy of the session has a retention of at most %s any more", write.PolicyRetention)
	}
	return nil
}

// AdmitWrite implements session.CommittedState. A write that a quota refuses takes nothing of the buffer, and one that
// the buffer refuses takes nothing of a quota.
func (c *committedState) AdmitWrite(write session.Request, head format.Head, r *session.Record) *pb.Error {
	if !slices.ContainsFunc(c.policies, policy.Policy.HasQuota) {
		return c.admitToBuffer(write, head)
	}
	meter, now, described := c.state.Node.Quotas, c.state.Host.Now(), describeForQuotas(write, head, r)
	for index := range c.policies {
		if p := &c.policies[index]; p.HasQuota() {
			if err := meter.CheckWrite(p, described, now); err != nil {
				return err
			}
		}
	}
	if err := c.admitToBuffer(write, head); err != nil {
		return err
	}
	for index := range c.policies {
		if p := &c.policies[index]; p.HasQuota() {
			meter.ChargeWrite(p, described, now)
		}
	}
	return nil
}

func (c *committedState) admitToBuffer(write session.Request, head format.Head) *pb.Error {
	if err := c.partition.writer.checkIndexBudget(write.Write, head); err != nil {
		return err
	}
	return c.partition.writer.admitToBacklog(write, c.quorumLevel)
}

// describeForQuotas exempts the writes by which a tenant frees space. head precedes write, and r is its result.
func describeForQuotas(write session.Request, head format.Head, r *session.Record) quota.Write {
	if write.IsDelete {
		return quota.Write{HasRemoval: r.Flags&session.HasRemoval != 0}
	}
	size := uint64(write.MessagesSize)
	previousOverhead := session.GetOverheadSize(write.SessionID, head)
	overhead := session.GetOverheadSize(write.SessionID, r.Head.WithStrings(r.Metadata, ""))
	addedOverhead := overhead - min(overhead, previousOverhead)
	described := quota.Write{AddedBytes: max(size, addedOverhead), MayGrow: true, TakesRate: true}
	if session.GetLiveVersion(head) == 0 {
		return described
	}
	appendIndex := r.Head.NextIndex - uint64(write.MessageCount)
	removesMessages := r.Head.FirstIndex > head.FirstIndex || appendIndex < head.NextIndex
	described.HasRemoval = removesMessages || overhead < previousOverhead
	if write.MessageCount == 0 {
		described.MayGrow, described.TakesRate = addedOverhead > 0, !removesMessages
	} else if replacesHistory := r.Head.FirstIndex >= appendIndex; replacesHistory {
		described.MayGrow = size+addedOverhead >= head.Extensions.Decode().CountedBytes
	}
	return described
}

// FindMeasuredSize implements session.CommittedState.
func (c *committedState) FindMeasuredSize(messages session.UncountedRange) (size uint64, isFound bool) {
	return c.state.Node.MeasuredSizes.FindSize(messages)
}
