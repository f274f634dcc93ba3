package policy

import (
	"math/bits"
	"strings"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// ScanClassCount is the number of scan classes.
const ScanClassCount = 15

// GetScanClass groups the retentions by powers of two, from 1 s on. The prefixes of one class are scanned together, so
// a short retention does not make the scans of other prefixes more frequent.
func GetScanClass(retention time.Duration) int {
	return min(bits.Len64(uint64(retention/(2*time.Second))), ScanClassCount-1)
}

// GetScanInterval is at most a quarter of each retention in class.
func GetScanInterval(class int) time.Duration {
	return min(time.Second<<class/4, timeouts.MaxRetentionInterval)
}

// RetentionClass has the policies of one scan class, sorted by prefix.
type RetentionClass struct {
	Policies     []Policy
	MaxRetention time.Duration
}

// Summary is what background work needs of all policies. It is immutable.
type Summary struct {
	RetentionClasses [ScanClassCount]RetentionClass
	HasQuotas        bool
}

// Index keeps a Summary of a node's table. It is safe for concurrent use.
type Index struct {
	Tenants *tenanttable.Current

	mutex   sync.Mutex // guards the fields below
	summary *Summary
	version uint64
	builtAt time.Duration
}

// GetSummary can omit the changes of the last timeouts.PolicyCheckInterval before the monotonic time now. It may read
// all policies, so no event loop calls it.
func (x *Index) GetSummary(now time.Duration) *Summary {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	table := x.Tenants.GetTable()
	if x.summary != nil && (table.GetVersion() == x.version || now-x.builtAt < timeouts.PolicyCheckInterval) {
		return x.summary
	}
	summary := &Summary{}
	for p := range IteratePolicies(table, "") {
		if summary.HasQuotas = summary.HasQuotas || p.HasQuota(); p.Retention != 0 {
			p.Prefix = strings.Clone(p.Prefix)
			class := &summary.RetentionClasses[GetScanClass(p.Retention)]
			class.Policies, class.MaxRetention = append(class.Policies, p), max(class.MaxRetention, p.Retention)
		}
	}
	x.summary, x.version, x.builtAt = summary, table.GetVersion(), now
	return summary
}
