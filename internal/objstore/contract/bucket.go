package contract

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
)

// The values of Result.Status.
const (
	Passed = "passed"
	// Warning marks a property that costs time or that the operator must check.
	Warning = "warning"
	// Failed marks a property that breaks a promise of qcommit.
	Failed = "failed"
)

const (
	// ScratchPrefix is below the store's prefix, to which a node's permissions are limited. No cluster reads it.
	ScratchPrefix = "check-store/"
	// rapidWriteCount exceeds the one write per second and key of Google Cloud Storage and Cloudflare R2.
	rapidWriteCount = 5
)

// Result is the outcome of one check.
type Result struct {
	Name   string `json:"name"`
	Status string `json:"status"`
	Detail string `json:"detail,omitempty"`
}

// Options configures CheckBucket.
type Options struct {
	StoreURL string
	// AllowsVersioning turns the failure of a versioned bucket into a warning.
	AllowsVersioning bool
	// Report receives each result.
	Report func(Result)
}

// bucketCheck writes only to scratch and to copies, which is inside it.
type bucketCheck struct {
	Options
	cluster, scratch, copies objstore.Store
	scratchPrefix            string
}

// CheckBucket runs all checks under a new prefix below ScratchPrefix, and then deletes that, also after ctx has ended.
// It returns an error only if it could not run them.
func CheckBucket(ctx context.Context, options Options) (err error) {
	c := &bucketCheck{Options: options, scratchPrefix: ScratchPrefix + strings.ToLower(rand.Text())}
	if c.cluster, err = objstore.Open(ctx, options.StoreURL, objstore.Options{}); err != nil {
		return err
	}
	if c.scratch, err = c.openPrefix(ctx, c.scratchPrefix); err != nil {
		return err
	}
	if c.copies, err = c.openPrefix(ctx, c.scratchPrefix+"/copies"); err != nil {
		return err
	}
	traits, err := objstore.NewInspector(c.scratch).ReadObjectTraits(ctx, "traits")
	if err != nil {
		_ = c.scratch.Delete(ctx, []string{"traits"}) // The PUT may have succeeded, and err names the cause.
		return err
	}
	for _, requirement := range Requirements {
		c.reportError(ctx, requirement.Name, Failed, requirement.Check(ctx, c.scratch))
	}
	c.reportError(ctx, "checksums", Warning, c.checkChecksums(ctx))
	c.reportError(ctx, "writes_per_key", Warning, c.checkWriteLimit(ctx))
	c.reportError(ctx, "copy", Warning, CheckCopy(ctx, c.scratch, c.copies))
	c.checkRetention(ctx, traits)
	cleanupContext := context.WithoutCancel(ctx)
	c.reportError(cleanupContext, "cleanup", Failed, c.deleteScratch(cleanupContext))
	return ctx.Err()
}

func (c *bucketCheck) openPrefix(ctx context.Context, prefix string) (objstore.Store, error) {
	parsed, err := url.Parse(c.StoreURL)
	if err != nil {
		return nil, err
	}
	return objstore.Open(ctx, parsed.JoinPath(prefix).String(), objstore.Options{})
}

// reportError reports nothing after ctx has ended, because err is then no property of the store.
func (c *bucketCheck) reportError(ctx context.Context, name, errorStatus string, err error) {
	switch {
	case ctx.Err() != nil:
	case err == nil:
		c.Report(Result{Name: name, Status: Passed})
	default:
		c.Report(Result{Name: name, Status: errorStatus, Detail: err.Error()})
	}
}

func (c *bucketCheck) checkChecksums(ctx context.Context) error {
	isRefused, err := objstore.NewInspector(c.scratch).RefusesWrongChecksum(ctx, "checksum")
	if err == nil && !isRefused {
		return errors.New("the store accepts an upload with a wrong checksum header")
	}
	return err
}

func (c *bucketCheck) checkWriteLimit(ctx context.Context) error {
	count, err := objstore.NewInspector(c.scratch).CountThrottledWrites(ctx, "overwritten", rapidWriteCount)
	if err == nil && count > 0 {
		return fmt.Errorf("the store has throttled %d of %d consecutive writes to one key; nodes retry such writes",
			count, rapidWriteCount)
	}
	return err
}

// checkRetention finds the settings that keep deleted objects, and those that remove current ones.
func (c *bucketCheck) checkRetention(ctx context.Context, traits objstore.ObjectTraits) {
	reportIf := func(isFound bool, name, status, detail string) {
		var err error
		if isFound {
			err = errors.New(detail)
		}
		c.reportError(ctx, name, status, err)
	}
	versioningStatus := Failed
	if c.AllowsVersioning {
		versioningStatus = Warning
	}
	reportIf(traits.HasVersionID || traits.HasObjectLock, "versioning", versioningStatus,
		"erased messages remain in noncurrent versions; turn versioning and Object Lock off, or add a lifecycle rule "+
			"that expires those versions and pass --allow-versioned-bucket here and to the nodes")
	if traits.IsGoogleCloudStorage {
		reportIf(true, "soft_delete", Warning, "Google Cloud Storage keeps deleted objects for 7 days by default, "+
			"which its S3 interface does not show; run: gcloud storage buckets update gs://BUCKET --clear-soft-delete")
	}
	ruleIDs, err := objstore.NewInspector(c.cluster).ListDestructiveRules(ctx)
	switch {
	case len(ruleIDs) > 0:
		reportIf(true, "lifecycle", Failed, "these rules expire or archive current objects under the prefix: "+
			strings.Join(ruleIDs, ", "))
	case traits.Expiration != "":
		reportIf(true, "lifecycle", Failed, "a rule expires current objects under the prefix: "+traits.Expiration)
	default:
		reportIf(err != nil, "lifecycle", Warning, "cannot read the rules, so check that none expires or archives "+
			"current objects under the prefix: "+objstore.SummarizeError(fmt.Sprint(err)))
	}
}

func (c *bucketCheck) deleteScratch(ctx context.Context) error {
	keys, err := listKeys(ctx, c.scratch, "")
	if err == nil {
		err = c.scratch.Delete(ctx, keys)
	}
	if err == nil {
		err = expectKeys(ctx, c.scratch, "", nil)
	}
	if err != nil {
		return fmt.Errorf("delete the objects under %s/ yourself: %w", c.scratchPrefix, err)
	}
	return nil
}
