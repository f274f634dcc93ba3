package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// tenantPrefix has a snapshot of the tokens and policies for each backup, under its ID. It is too large for the record,
// which every listing reads.
const tenantPrefix = "backup-tenants/"

// The values of RestoreOptions.TokenSource that are not URLs.
const (
	// TokensOfBackup revives the tokens that were revoked after the backup.
	TokensOfBackup = "backup"
	NoTokens       = "none"
)

// addTenants stores the newest table of source for r. If source has lost it, r keeps that of previous, which may have a
// legal hold.
func (r *record) addTenants(ctx context.Context, source objstore.Store, held *lease, previous *record) error {
	table, err := bucket.ReadTenantTable(ctx, source)
	if errors.Is(err, format.ErrCorrupt) {
		table, r.OtherProblems = tenanttable.GetEmptyTable(), append(r.OtherProblems, "source: "+err.Error())
	} else if err != nil {
		return fmt.Errorf("read the tokens and policies: %w", err)
	}
	if previous.Cluster == r.Cluster && previous.TenantVersion > table.GetVersion() {
		r.OtherProblems = append(r.OtherProblems, "source: it lacks the tokens and policies of backup "+previous.ID)
		if kept, err := previous.readTenants(ctx, held.repository); err == nil {
			table = kept
		} else if !tree.IsDamage(err) {
			return err
		}
	}
	if r.TenantVersion = table.GetVersion(); r.TenantVersion == 0 {
		return nil
	}
	return held.runWhileValid(ctx, func(ctx context.Context) error {
		if err := held.repository.Put(ctx, tenantPrefix+r.ID, table.GetSnapshot().GetEncoding()); err != nil {
			return fmt.Errorf("write %s: %w", tenantPrefix+r.ID, err)
		}
		return nil
	})
}

func (r *record) readTenants(ctx context.Context, repository objstore.Store) (*tenanttable.Table, error) {
	if r.TenantVersion == 0 {
		return tenanttable.GetEmptyTable(), nil
	}
	data, err := repository.Get(ctx, tenantPrefix+r.ID, 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", tenantPrefix+r.ID, err)
	}
	snapshot, err := tenanttable.DecodeBatch(data)
	if err != nil || snapshot.BaseVersion != 0 || snapshot.Version != r.TenantVersion {
		return nil, fmt.Errorf("%w: %s is not version %x of the tokens and policies",
			format.ErrCorrupt, tenantPrefix+r.ID, r.TenantVersion)
	}
	return tenanttable.GetEmptyTable().ApplyBatches(snapshot)
}

// selectTenants returns the table of a restored cluster. It has the backup's policies, like its settings. But a backup
// cannot know the later revocations, so the tokens are those that the backed-up store has now.
func (r *record) selectTenants(
	ctx context.Context, repository objstore.Store, options RestoreOptions,
) (*tenanttable.Table, error) {
	table, err := r.readTenants(ctx, repository)
	if tree.IsDamage(err) && options.AllowsDamage {
		table = tenanttable.GetEmptyTable()
	} else if tree.IsDamage(err) {
		return nil, fmt.Errorf("%w; restore another backup, or pass --allow-missing-data to lose its policies", err)
	} else if err != nil {
		return nil, err
	}
	switch {
	case options.TokenSource == TokensOfBackup || options.TokenSource == "" && r.TenantVersion == 0:
		return table, nil
	case options.TokenSource == NoTokens:
		return security.RemoveTokens(table), nil
	}
	url := cmp.Or(options.TokenSource, r.SourceURL)
	current, err := r.readCurrentTenants(ctx, url, options.OpenStore)
	switch {
	case err == nil:
		return security.ReplaceTokens(table, current), nil
	case options.TokenSource == "" && !security.HasIssuedTokens(table):
		return table, nil // The nodes' files decide on all other tokens.
	}
	return nil, fmt.Errorf("the tokens that were revoked after backup %s are unknown, because the store %s cannot "+
		"supply them (%w); pass --tokens-from with the URL of the cluster's newest store, with %q to issue all "+
		"tokens again, or with %q if you repeat those revocations", r.ID, url, err, NoTokens, TokensOfBackup)
}

func (r *record) readCurrentTenants(
	ctx context.Context, url string, openStore func(url string) (objstore.Store, error),
) (*tenanttable.Table, error) {
	if url == "" || openStore == nil {
		return nil, errors.New("its URL is unknown")
	}
	store, err := openStore(url)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.OperatorRequest)
	defer cancel()
	ownership, err := bucket.ReadOwnership(ctx, store)
	if err != nil {
		return nil, err
	} else if ownership.GetOriginID() != r.OriginID {
		return nil, errors.New("it does not hold the backup's cluster or a restore of it")
	}
	table, err := bucket.ReadTenantTable(ctx, store)
	if err == nil && table.GetVersion() < r.TenantVersion {
		err = errors.New("its tokens are older than the backup's")
	}
	return table, err
}

// publishTenants precedes the manifests. A repeated restore may select an older table than an interrupted one has
// written, so it first deletes that.
func (r *record) publishTenants(ctx context.Context, repository, target objstore.Store, options RestoreOptions) error {
	table, err := r.selectTenants(ctx, repository, options)
	if err != nil || table.GetVersion() == 0 {
		return err
	}
	objects, err := bucket.ListTenantObjects(ctx, target)
	if err == nil {
		err = bucket.DeleteTenantObjects(ctx, target, objects, bucket.TenantObject{Version: objects.GetVersion() + 1})
	}
	if err != nil {
		return err
	}
	return bucket.WriteTenantBatch(ctx, sched.NewSystemRuntime(), target, table.GetSnapshot())
}
