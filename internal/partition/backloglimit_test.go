package partition

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/replication"
)

func TestSlowStoreSealsMemtablesEarly(t *testing.T) {
	settings := clustersettings.NewCurrent(clustersettings.GetDefaults())
	manager := &Manager{host: &replication.Host{}, options: Options{Settings: settings}}
	u := uploader{flushTerm: flushTerm{partition: &partition{manager: manager}}}
	maxAge := manager.getTargetDrainTime() / maxUploadCount
	if u.needsEarlySeal(maxAge) {
		t.Errorf("needsEarlySeal(%v) is true without upload progress, expected false", maxAge)
	}
	u.limiter.ExtendStallTime(manager.host.Now())
	if u.needsEarlySeal(maxAge-1) || !u.needsEarlySeal(maxAge) {
		t.Errorf("needsEarlySeal does not become true at the age %v with upload progress", maxAge)
	}
}
