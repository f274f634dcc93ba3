package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func TestRestoreInPlaceDeletesOnlyWhatPoliciesLetItImport(t *testing.T) {
	f := startFixture(t)
	const commitCount = 60
	for _, prefix := range []string{"read-only/", "full/", "nearly-full/", "sufficient/", "held/", "throttled/"} {
		for range commitCount {
			f.commitMessages(prefix+"1", "1")
		}
	}
	f.flushAll()
	repositoryURL := getSiblingStoreURL(f.StoreURL, "backups")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	restoreUnderPolicy := func(policy *client.SetPolicyRequest) error {
		f.commitRequest(&client.CommitRequest{
			SessionId: policy.Prefix + "1", TruncateFrom: new(uint64(0)), Messages: convertMessages("22"),
		})
		_, err := f.client.SetPolicy(f.ctx, policy)
		requireNoError(t, err)
		if policy.Prefix == "full/" {
			waitUntil(f.ctx, t, func() error {
				request := &client.CommitRequest{SessionId: "full/2", Messages: convertMessages("33")}
				if _, err := f.client.Commit(f.ctx, request); !errors.Is(err, client.ErrQuotaExceeded) {
					return fmt.Errorf("the commit returned the error %w, expected quota_exceeded", err)
				}
				return nil
			})
		}
		_, err = f.RunCommand(f.ctx, "backup", "restore-sessions", "--endpoints", f.Nodes[0].GRPCAddress,
			"--from", repositoryURL, "--backup=latest", "--in-place", "--prefix", policy.Prefix)
		return err
	}
	for expected, policy := range map[string]*client.SetPolicyRequest{
		"is read-only":   {Prefix: "read-only/", ReadOnly: new(true)},
		"max_bytes":      {Prefix: "full/", MaxBytes: new(uint64(4))},
		"up to 73 bytes": {Prefix: "nearly-full/", MaxBytes: new(uint64(commitCount - 1))},
		"has a hold":     {Prefix: "held/", Hold: new(true)},
	} {
		err := restoreUnderPolicy(policy)
		f.requireUsage(policy.Prefix+"1", 1, 2)
		requireErrorText(t, err, expected)
		requireErrorText(t, err, " 0 sessions created, 0 replaced")
	}
	requireNoError(t, restoreUnderPolicy(&client.SetPolicyRequest{
		Prefix: "throttled/", MaxCommitsPerS: new(uint64(commitCount / 2)),
	}))
	f.requireUsage("throttled/", 1, commitCount)
	requireNoError(t, restoreUnderPolicy(&client.SetPolicyRequest{
		Prefix: "sufficient/", MaxBytes: new(uint64(len("sufficient/1") + commitCount + 1)),
	}))
	f.requireUsage("sufficient/", 1, commitCount)
}
